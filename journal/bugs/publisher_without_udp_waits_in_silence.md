# A publisher without UDP waits in silence

**Found by.** The independent review of a58953ad.

**How it showed.** It served nothing, and reported no wait.

**Cause.** The lookup for a newer edition reports nothing, and holds back the seeds that would.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
