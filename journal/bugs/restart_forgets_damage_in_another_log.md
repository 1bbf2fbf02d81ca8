# A restart forgot damage that a check had written to another log

**Found by.** An independent tester of the clients.

**How it showed.** `verify --no-repair --log audit.log` found damage, and `list` said so. After a restart, `list` showed an earlier pass.

**Cause.** The daemon read only the home's log, and those of its present schedules.

**Fix.** Every entry that goes to another log is copied to `fixity.copies` in the home, which the daemon reads too.

**Test.** `test_a_restart_does_not_forget_what_a_single_check_wrote_to_another_log`.

**Cost.** A new file in the home, which names the paths that were checked with `--log`, and one more sync for each such entry. A home
whose disk is full can record the entry no more than it could in its own log.
