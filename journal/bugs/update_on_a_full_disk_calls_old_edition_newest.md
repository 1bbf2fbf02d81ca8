# On a full disk, an update calls the old edition the newest

**Found by.** The independent review of a58953ad.

**How it showed.** `catalogue update` exited with 0, although it had heard of a newer edition.

**Cause.** It judges by the stored pointer, and the newer one could not be stored.

**Fix.** A subscriber is behind if it has heard of any newer pointer, stored or not. The update fails with the disk's error,
and `newest_edition` is that pointer's.

**Test.** `test_an_update_that_cannot_store_the_newest_edition_fails` in `tests/client/test_citing.py`.

**Cost.** None.

**Failed attempts.** None.
