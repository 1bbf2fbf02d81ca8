# A publisher that restarted while one collection's disk hung did not serve its catalogue

**Found by.** An independent tester of [the fix for seeding](hung_disk_stops_all_seeding.md), on real processes.

**How it showed.** A catalogue listed a folder on a network disk and one on a local disk. The daemon restarted while the network disk
hung. Nobody could subscribe in 140 s, although the edition was in the healthy home.

**Cause.** Before it announced the edition, the task waited for every collection's disk, merely to collect warnings.

**Fix.** The warnings are collected while the edition is being announced.

**Test.** `test_a_daemon_that_starts_while_a_collections_disk_hangs_serves_the_catalogue`.

**Cost.** After a restart, those warnings may appear a moment after the catalogue is reported as published.

**Failed attempts.** None.
