# A restored home fetched a download that had been removed

**Found by.** An independent tester of the operator's tools.

**How it showed.** Beside its record, a confirmed home saved a collection that its owner had removed and discarded after the
backup.

**Cause.** The record knew only of transfers that seed.

**Fix.** It also has a hash of each download that is not paused. A home that neither seeds nor is a gateway still keeps no record.

**Test.** `test_so_does_a_download_that_does_not_seed` in `tests/client/test_restored_homes.py`.

**Cost.** None.

**Failed attempts.** None.
