# `daemon --json` exited if its output was on a full disk

**Found by.** An independent tester of the operator's tools.

**How it showed.** With its home and its output on one full disk, it exited with status 1 instead of waiting for room.

**Cause.** An event that could not be printed ended the command.

**Fix.** A full disk under stdout ends neither a command's wait to start, nor a daemon.

**Test.** `test_a_daemon_waits_and_runs_although_its_output_is_on_the_full_disk`.

**Cost.** Events from that time may be late, cut short or missing in the output.
