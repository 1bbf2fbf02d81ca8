# After a restore, `--keep` dropped later collections without a word

**Found by.** A tester of the round.

**How it showed.** In `restore_drops_later_collections_silently`, a collection that was added after the backup left the
catalogue.

**Cause.** `--keep` goes by the home's own last edition, and the question about the newer one spoke only of exclusions.

**Fix.** The question, and the notice after signing, say that such collections are withdrawn, and name the later folders that
the record beside the home knows.
Partly open: `take_on_restrictions` merges only later folders that have restrictions, so the others are not named yet.

**Test.** `test_a_restored_home_names_the_later_collection_that_keep_would_drop` in `tests/client/test_scope_of_requests.py`.

**Cost.** None.

**Failed attempts.** Listing those folders unasked was rejected, since the record does not tell a published folder from a
privately shared one. Fetching the newer edition could identify a hidden publisher.
