# An exclusion that was lifted through a running earlier daemon comes back at its restart

**Found by.** An independent tester of the fixes.

**How it showed.** A new command excluded a file and later lifted the exclusion, while the daemon of e2e0ed49 was still
running. Once the daemon had been restarted, the share had failed, with the reason that the file was excluded.

**Cause.** The earlier daemon drops a path's `revision` when it rewrites the record, so [the file beside the
home](restored_home_serves_excluded_file_of_a_share.md) looks newer than the home.

**Fix.** While the home has the earlier format, a command refuses to send the daemon `--exclude ''` or a new `--hidden` for a
path that has a revision. It says to restart the daemon. Other requests, and all exclusions, go through as before.

Open: the earlier release's own page and commands can still lift such an exclusion, and this release cannot change them. The home then looks
exactly like a backup from before the exclusion, which must catch up. Nothing is given out or lost, and lifting it again works.

**Test.** `test_an_earlier_daemon_is_not_asked_to_lift_what_would_come_back` in `tests/upgrade/test_going_back.py`.
`test_an_exclusion_that_an_earlier_releases_daemon_has_lifted_stays_lifted` in `tests/client/test_restored_homes.py`
is the strict expected failure.

**Cost.** Such a request needs a restart of the daemon, also if only an earlier `share` is keeping the format back.

**Failed attempts.** None.
