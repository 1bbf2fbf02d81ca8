# A share waits for the hung disk from which its symbolic link has been pointed away

**Found by.** An independent tester of the fixes to moves and sharing.

**How it showed.** The files had been restored to a sound disk.

**Cause.** The old place is resolved, to learn whether it has become a symbolic link itself.

**Fix.** Open. Share the new place by its real path, with its exclusions.

**Test.** `test_a_symbolic_link_can_be_pointed_away_from_a_disk_that_hangs` in `tests/client/test_hung_disks.py`, an expected
failure.

**Cost.** None.

**Failed attempts.** None was built.
