# A download that was saved while the home was full fetches a deleted file again

**Found by.** The independent review of a58953ad, by reading. It was then reproduced in the simulator.

**How it showed.** The daemon said `saved`, the reader deleted a file, and the daemon was restarted before its home had room. The file came
back. Nothing is lost, and no edit is undone.

**Cause.** Only the home records that a request has ended. The destination cannot tell this from a second `get` that was interrupted, which
must fetch the file.

**Fix.** A daemon's download notes its id and round in the staging folder, before it says `saved`. A daemon that starts reads the note, and ends that
request. A repeated `get` waits for that reading, and so gets a round of its own.

**Test.** `test_a_download_that_was_saved_on_a_full_home_does_not_bring_a_deleted_file_back` in `tests/client/test_discarding.py`, and the test after it.

**Cost.** One small file for each download. It is not synced, so a power cut, or a destination that is away at the start, still brings the file back.

**Failed attempts.** `saved` could wait for room in the home. That was not built, since it would stall downloads to other disks.
