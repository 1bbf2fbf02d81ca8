# On a full disk, an update calls the old edition the newest

**Found by.** The independent review of a58953ad.

**How it showed.** `catalogue update` exited with 0, although it had heard of a newer edition.

**Cause.** It judges by the stored pointer, and the newer one could not be stored.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
