# A usage file that could not be written renewed the quota

**Found by.** The independent review of e2e0ed49.

**How it showed.** A resting relay restarted on a read-only usage file, took the month for unused, and served again.

**Cause.** The total was read only as the result of adding to it, so a failed write read as zero.

**Fix.** The total is read separately, and never falls within a month. Traffic that cannot be saved is counted in
memory. It is lost if the relay restarts before the disk recovers.

**Test.** `test_a_count_that_can_be_read_but_not_written_still_holds` in `tests/runtime/test_traffic_meter.py`.

**Cost.** None.

**Failed attempts.** None.
