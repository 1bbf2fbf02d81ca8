# A download that was saved while the home was full fetches a deleted file again

**Found by.** The independent review of a58953ad, by reading. It was then reproduced in the simulator.

**How it showed.** The daemon said `saved`, the reader deleted a file, and the daemon was restarted before its home had room. The file came
back. Nothing is lost, and no edit is undone.

**Cause.** Only the home records that a request has ended. The destination cannot tell this from a second `get` that was interrupted, which
must fetch the file.

**Fix.** Open.

**Test.** `test_a_download_that_was_saved_on_a_full_home_does_not_bring_a_deleted_file_back` in `tests/client/test_discarding.py`.

**Cost.** None.

**Failed attempts.** Two designs were rejected, and neither was built. The destination could note the request's round. But a repeated `get`
takes the round of a request that the home believes unfinished, so the note would answer it with `saved` while a file is missing. Or `saved`
could wait for room in the home, which would stall downloads to other disks that work today.
