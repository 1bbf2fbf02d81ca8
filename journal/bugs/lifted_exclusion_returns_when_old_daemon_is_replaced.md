# An exclusion that was lifted through a running earlier daemon came back at its restart

**Found by.** An independent tester of the fixes.

**How it showed.** A new command excluded a file and later lifted the exclusion, while the daemon of e2e0ed49 was still
running. Once the daemon had been restarted, the share had failed, with the reason that the file was excluded.

**Cause.** The earlier daemon drops a path's `revision` when it rewrites the record, so [the file beside the
home](restored_home_serves_excluded_file_of_a_share.md) looks newer than the home.

**Fix.** The database repeats each path's revision in a row of the table `withheld`, which the earlier release leaves alone, and which
a backup takes back with it. If that row has the file's revision, the home is no backup, and keeps its own rules. It takes back from the file only the
withdrawn content, apart from the files in its latest link whose exclusion has been lifted. Withdrawn content under any other name
still needs a confirmation, as it does everywhere.

Besides, while the home has the earlier format, a command refuses to send the daemon `--exclude ''` or a new `--hidden` for a
path that has a revision, and says to restart the daemon.

**Test.** `test_an_exclusion_that_an_earlier_releases_daemon_has_lifted_stays_lifted` in `tests/client/test_restored_homes.py`, the test that
follows it, and `test_an_earlier_daemon_is_not_asked_to_lift_what_would_come_back` in `tests/upgrade/test_going_back.py`. It was also tried
against a real daemon of e2e0ed49.

**Cost.** One more row for each path that has a revision. A command that lifts an exclusion needs a restart of the daemon, also if only
an earlier `share` is keeping the format back.

**Failed attempts.** The refusal alone missed the earlier release's own page and commands.
