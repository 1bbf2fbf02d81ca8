# An exclusion that was lifted through a running earlier daemon comes back at its restart

**Found by.** An independent tester of the fixes.

**How it showed.** A new command excluded a file and later lifted the exclusion, while the daemon of e2e0ed49 was still
running. Once the daemon had been restarted, the share had failed, with the reason that the file was excluded.

**Cause.** The earlier daemon drops a path's `revision` when it rewrites the record, so [the file beside the
home](restored_home_serves_excluded_file_of_a_share.md) looks newer than the home.

**Fix.** Open. Nothing is given out or lost, and lifting the exclusion again works. The home looks exactly like a backup from
before the exclusion, so the remedy would be for commands to refuse an earlier daemon. That has not been tried.

**Test.** `test_an_exclusion_that_an_earlier_releases_daemon_has_lifted_stays_lifted` in `tests/client/test_restored_homes.py`
is the strict expected failure.

**Cost.** None.

**Failed attempts.** None.
