# `verify --every` checked nothing more once a daemon had stopped during a check

**Found by.** An independent tester of the fixes to saved downloads, by reading.

**How it showed.** The command was started without a daemon, and later handed its checks to one. If that daemon stopped during a check, the
command waited for its return for ever. If the daemon was suspended when a check fell due, the command exited.

**Cause.** A single `verify` waits for its daemon, and the schedule used the same call. It looked for a daemon outside its handler of errors.

**Fix.** A daemon that has stopped or does not answer counts as a check that could not finish. The command says so, and tries again after a
minute or more, by itself if there is then no daemon.

**Test.** `test_the_schedule_outlasts_a_daemon_that_started_later`.

**Cost.** If the daemon is only restarted, the check is repeated after that pause, and not at once.

**Failed attempts.** None.
