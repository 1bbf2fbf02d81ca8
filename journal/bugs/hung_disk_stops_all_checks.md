# One hung disk silently stopped all of a daemon's fixity checks

**Found by.** An independent tester of [the fix for seeding](hung_disk_stops_all_seeding.md), on real processes.

**How it showed.** A daemon checked a folder on a network disk and one on a local disk every 5 s. The network disk hung, and the local folder then
rotted. In 150 s no check was logged, `list` went on showing the last pass, and a `verify` of the local folder printed nothing.

**Cause.** The scheduler awaited one path at a time, and all checks shared one job queue and one lock.

**Fix.** Each disk has its own turn in the scheduler, its own queue and its own lock. A check locks every disk that is mounted inside its path too,
so that overlapping folders are never checked at once. Repairs take turns for each disk, and entries for each log. The scheduler follows symbolic
links, and counts a path that hangs as a disk of its own. A check reads the other logs once, and leaves out those that do not answer.

A `--log` whose disk began to hang during a check still kept the checked disk's turn. A check now gives that up when it has read, and writes on the log's
own queue (`test_a_log_that_hangs_during_a_check_does_not_stop_the_next_check`).

**Test.** In `tests/client/test_hung_disks.py`: `test_a_check_that_hangs_does_not_stop_the_checks_of_another_disk`,
`test_a_link_to_a_disk_that_hangs_does_not_stop_the_checks_beside_it`, `test_rot_is_repaired_while_another_disk_hangs` and
`test_a_log_whose_disk_hangs_stops_only_the_checks_that_write_to_it`.

**Cost.** Checks of different disks now run at the same time, so they use more memory together, and compete if two file systems share a drive.

**Failed attempts.** None.
