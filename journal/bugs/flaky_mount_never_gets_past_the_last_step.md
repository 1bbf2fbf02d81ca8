# A complete download was never saved on a mount that failed a read now and then

**Found by.** An independent tester of an earlier fix.

**How it showed.** One read in a hundred timed out. All pieces had arrived, but `get` read the first hundred again and again.

**Cause.** Since the fix for [rot during a wait](rot_during_a_wait_at_the_last_step_is_saved.md), the sum of all waits expired the final audit, and the
repeated audit lost all its progress at each error.

**Fix.** A piece leaves the audit's backlog as soon as it has passed, and only a wait during which the audit makes no progress expires it.
Progress means that the backlog reaches a new low.

The last step also had to read all the small files without an error, so a collection of many was never saved (K40). They now join
each audit once, and count in its backlog from its start. One is read again if its size or date changes, if the audit expires, or if
the step fails for any other reason than a read.

**Test.** `test_a_download_is_saved_on_a_disk_that_fails_a_read_now_and_then` and `test_rereading_small_files_on_a_flaky_disk_does_not_keep_the_audit_valid`.
`test_many_small_files_are_saved_on_such_a_disk` shows the second fix. The second test had relied on that bug to keep its
download unsaved, so its last small file now fails every time.

**Cost.** On such a mount the audit takes longer, so its first reads are older when the download is saved.

**Failed attempts.** 5c88732e took any change of the backlog for progress. Rereading the small files then kept the audit valid for ever, and a tester of that fix
had a rotten film saved (`small_files_keep_a_stale_audit_alive`). Counting only new lows (8813b71b) then let small files that are read first keep a restarted audit from ever reaching
the large ones (`flaky_mount_with_small_files_restarts_its_audit_for_ever`, found by the next tester). The last step now reads large files first
(`test_small_files_do_not_keep_a_flaky_disks_audit_from_the_large_ones`).
