# A log that nobody read stopped the relay

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A relay whose output went to a full pipe stood still at its next line, and answered nobody.

**Cause.** The event loop wrote the log itself. [The fix for a full disk](full_disk_stops_relay.md) covered writes that
fail, but not writes that block.

**Fix.** A relay or a directory hands each line to a thread, through a queue of 1,024 lines. A line that does not fit,
or cannot be written, is dropped.

**Test.** `test_a_relay_whose_log_nobody_reads_goes_on_and_can_be_stopped` in `tests/cli/test_volunteer.py`.

**Cost.** Two threads. With a blocked log, a relay takes up to four seconds longer to end. Lines on stdout and stderr
may be interleaved in another order.

**Failed attempts.** None. The warning about a testing network is printed before the relay starts, and still waits for
its reader.
