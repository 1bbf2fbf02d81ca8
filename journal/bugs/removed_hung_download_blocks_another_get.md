# A download that was removed from a hung disk blocks a `get` of its link to another disk

**Found by.** An independent tester of an earlier fix.

**How it showed.** A download's network disk hung. Its owner restarted the daemon, removed the download, and asked for the link on a healthy disk.
That `get` printed nothing for 100 s (`removed_hung_download_blocks_a_get_to_another_disk`).

**Cause.** A download's job queue is named by its link alone (`disk_job_queue_name`), so the new request waits behind the call that never returns.

**Fix.** Open. Restarting the daemon after the removal ends the wait. The queue would have to be named by the destination too. Validation, playback,
repairs and a mirror's deletions all rely on it to run after a download's jobs, and some of them know only the link.

**Test.** `test_a_download_that_was_removed_from_a_hung_disk_can_be_made_to_another` is a strict expected failure.

**Cost.** None.

**Failed attempts.** The queue of `DownloadTask` and `Download` was named by the link and the destination. The expected failure then passed, but
`test_one_client_shares_and_another_lists_and_gets` failed, because a download of the file list alone has no destination. That could be mended. But
validation, playback and repairs would still wait on the link's queue, and so no longer for the download's jobs. It was not kept.
