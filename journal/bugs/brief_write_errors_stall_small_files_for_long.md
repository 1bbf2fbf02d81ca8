# After brief write errors, a download of small files went on blaming a healthy disk

**Found by.** A tester of disks.

**How it showed.** The disk had recovered, and `get` stood still for over 90 s, saying that it was full.

**Cause.** A file reports a failed write at its next sync. `sync_all` gave up at the first error, so each attempt collected the old errors of only a
few of a batch's files.

**Fix.** `sync_all` syncs every file, and then raises the first error.

**Test.** `test_a_failed_sync_leaves_no_other_files_error_for_the_next_batch` in `tests/store/test_failed_writes.py`.

**Cost.** On a failing disk, an attempt lasts until each of its files has been tried.

**Failed attempts.** None.
