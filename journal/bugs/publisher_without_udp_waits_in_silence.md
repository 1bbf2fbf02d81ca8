# A publisher without UDP waits in silence

**Found by.** The independent review of a58953ad.

**How it showed.** It served nothing, and reported no wait.

**Cause.** The lookup for a newer edition reports nothing, and holds back the seeds that would.

**Fix.** A lookup for a newer edition that has had no answer for 6 s reports why. The publication's summary shows that, or why
its edition is not announced.

**Test.** `tests/client/test_reasons_of_a_publisher.py`.

**Cost.** None.

**Failed attempts.** None.
