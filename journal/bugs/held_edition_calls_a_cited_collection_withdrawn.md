# A held edition called a cited collection withdrawn

**Found by.** An independent tester of the clients.

**How it showed.** With the publisher offline, the lasting link of a newer collection was refused as renamed or withdrawn.

**Cause.** The notice that a held edition was used came only with a success.

**Fix.** The refusal has that notice, and advises trying again.

**Test.** `test_a_lasting_link_follows_corrections_and_outlasts_its_publisher` in `tests/client/test_citing.py`.

**Cost.** None.

**Failed attempts.** None.
