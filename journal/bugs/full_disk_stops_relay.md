# A full log ended the relay

**Found by.** The independent review of e2e0ed49.

**How it showed.** A relay's log was on a disk that filled up. The next event that it printed ended the process.

**Cause.** An error in writing an event propagated out of the event loop.

**Fix.** A relay or a directory [drops a line that it cannot write](blocked_log_stops_relay.md), and goes on. No command fails
because a notice to stderr cannot be written. A user's command still fails if it cannot write its results.

**Test.** `test_a_relay_whose_log_is_on_a_full_disk_goes_on` in `tests/cli/test_volunteer.py`.

**Cost.** Lines of the log are lost while the disk is full.

**Failed attempts.** None.
