# A publication that meets a hung disk blocks every later one

**Found by.** An independent tester of the fixes to hung disks.

**How it showed.** A later `catalogue publish` of a healthy disk alone waited in silence.

**Cause.** All publications are validated on one queue, which keeps their order.

**Fix.** Open. Restart the daemon.

**Test.** `test_a_publication_that_hangs_does_not_hold_up_one_from_another_disk` in `tests/client/test_hung_disks.py`, an expected
failure.

**Cost.** None.

**Failed attempts.** None was built.
