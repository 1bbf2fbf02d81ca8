# A share waits for the hung disk from which its symbolic link has been pointed away

**Found by.** An independent tester of the fixes to moves and sharing.

**How it showed.** The files had been restored to a sound disk.

**Cause.** The old place is resolved, to learn whether it has become a symbolic link itself.

**Fix.** Only the symbolic links on the way to the new place are followed. The old place counts as one of them if the way leads through it.

**Test.** `test_a_symbolic_link_can_be_pointed_away_from_a_disk_that_hangs` in `tests/client/test_hung_disks.py`.

**Cost.** Somebody who both leaves a symbolic link in the old place and repoints the first one must give `--hidden` again.

**Failed attempts.** None.
