# A usage file that could not be written renewed the quota

**Found by.** The independent review of e2e0ed49.

**How it showed.** A resting relay restarted on a read-only usage file, took the month for unused, and served again.

**Cause.** The total was read only as the result of adding to it, so a failed write read as zero.

**Fix.** The total is read separately, and never falls within a month. Traffic that the database refuses was at first counted only in
memory, so each restart on a full disk renewed that much of the quota. Where there is a limit, the total now goes to two preallocated files, which are overwritten in place.

**Open.** A disk that refuses even that, or that has been full since before a limit was set, still forgets it at a restart.
Refusing all traffic instead would stop a reader with a full home from downloading to another disk.

**Test.** `test_a_count_that_can_be_read_but_not_written_still_holds` and `test_traffic_on_a_full_disk_outlasts_restarts_but_not_the_month` in
`tests/runtime/test_traffic_meter.py`. `test_traffic_outlasts_a_restart_on_a_disk_that_refuses_even_to_overwrite` is an expected failure.

**Cost.** A home with a monthly limit takes 66 kB more, in files that earlier releases ignore.

**Failed attempts.** None.
