# Output that was held back for a full disk could be lost

**Found by.** An independent tester of the fixes to saved downloads.

**How it showed.** With `PYTHONUNBUFFERED` set, `share > link.txt` on a full disk wrote nothing and exited 0. In
`large_report_is_dropped_on_a_full_disk`, `verify --every --json` dropped each report that was larger than Python's buffer.

**Cause.** [An earlier fix](scheduled_verify_exits_on_a_full_disk.md) relied on the stream's buffer to keep an event whose write had failed.

**Fix.** The command keeps the unwritten bytes itself, and writes them without a buffer.

**Test.** `test_held_output_is_written_whole_whatever_its_size_and_buffering`.

**Cost.** None.
