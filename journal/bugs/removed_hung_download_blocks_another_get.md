# A download that was removed from a hung disk blocks a `get` of its link to another disk

**Found by.** An independent tester of an earlier fix.

**How it showed.** A download's network disk hung. Its owner restarted the daemon, removed the download, and asked for the link on a healthy disk.
That `get` printed nothing for 100 s (`removed_hung_download_blocks_a_get_to_another_disk`).

**Cause.** A download's job queue is named by its link alone (`disk_job_queue_name`), so the new request waits behind the call that never returns.

**Fix.** The queue is named by the whole link and the folder, in all its callers. Those that know only the link call `wait_for_disk_jobs`, which
waits for each of its queues unless [the watchdog](../hung-disks.md) finds that one silent. That also covers a folder which is named through a symbolic link.

**Test.** `test_a_download_that_was_removed_from_a_hung_disk_can_be_made_to_another` and
`test_a_download_that_was_just_removed_can_be_repeated_through_a_symbolic_link`.

**Cost.** A request that comes in a hang's first 20 s waits for the rest of them.

**Failed attempts.** The queue of `DownloadTask` and `Download` was named by the link and the destination. The expected failure then passed, but
`test_one_client_shares_and_another_lists_and_gets` failed, because a download of the file list alone has no destination. That could be mended. But
validation, playback and repairs would still wait on the link's queue, and so no longer for the download's jobs. It was not kept.
