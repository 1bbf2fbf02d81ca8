# `verify --every` still exited on a full disk once a daemon had started

**Found by.** An independent tester of the fixes to saved downloads.

**How it showed.** The command was started without a daemon, and later handed its checks to one. When the home's disk filled up, it exited.

**Cause.** The daemon's error arrives as text, which [the earlier fix](scheduled_verify_exits_on_a_full_disk.md) did not recognise.

**Fix.** No error of the daemon's ends the schedule. The command shows it, and repeats the check like any that could not finish.

**Test.** `test_periodic_checks_go_on_after_a_daemon_that_started_later_has_failed_one`.

**Cost.** A lasting error is reported at each attempt, instead of ending the command.
