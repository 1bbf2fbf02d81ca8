# One hung disk silently stops all of a daemon's fixity checks

**Found by.** An independent tester of [the fix for seeding](hung_disk_stops_all_seeding.md), on real processes.

**How it showed.** A daemon checked a folder on a network disk and one on a local disk every 5 s. The network disk hung, and the local folder then
rotted. In 150 s no check was logged, `list` went on showing the last pass, and a `verify` of the local folder printed nothing.

**Cause.** The scheduler awaits one path at a time, and all checks share one job queue and one lock.

**Fix.** Open, and not attempted, for lack of time. It needs a loop and a queue for each disk, with repairs and the log still used by one check at a
time.

**Test.** `test_a_check_that_hangs_does_not_stop_the_checks_of_another_disk`, a strict expected failure.

**Cost.** None.

**Failed attempts.** None.
