# One hung disk silently stopped all of a daemon's fixity checks

**Found by.** An independent tester of [the fix for seeding](hung_disk_stops_all_seeding.md), on real processes.

**How it showed.** A daemon checked a folder on a network disk and one on a local disk every 5 s. The network disk hung, and the local folder then
rotted. In 150 s no check was logged, `list` went on showing the last pass, and a `verify` of the local folder printed nothing.

**Cause.** The scheduler awaited one path at a time, and all checks shared one job queue and one lock.

**Fix.** Each disk has its own turn in the scheduler, its own queue and its own lock. A check locks every disk that is mounted inside its path too,
so that overlapping folders are never checked at once. Repairs, and writes to the logs, still happen one at a time.

**Open.** These cases were not attempted. The scheduler names a path's disk without following symbolic links, so a link to a hung disk holds up the
scheduled checks of the disk that holds the link. A `--log` on a hung disk stops all checks. A disk that hangs during a repair holds up other
repairs, and each of those holds up its own disk's checks. On macOS and Windows, disks are told apart only as they are for seeding.

**Test.** `test_a_check_that_hangs_does_not_stop_the_checks_of_another_disk`. The strict expected failure
`test_a_link_to_a_disk_that_hangs_does_not_stop_the_checks_beside_it` shows the first open case, and one case of
`test_rot_is_repaired_while_another_disk_hangs` the third. `test_a_log_is_not_written_under_a_lock_that_other_disks_need` shows only the cause of the second,
because the simulator cannot leave a job holding a lock.

**Cost.** Checks of different disks now run at the same time, so they use more memory together, and compete if two file systems share a drive.

**Failed attempts.** None.
