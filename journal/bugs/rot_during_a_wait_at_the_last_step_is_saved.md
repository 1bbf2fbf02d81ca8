# `get` saved a draft that had rotted while its last step waited for the disk

**Found by.** An independent tester of the core, on real processes.

**How it showed.** `DIR` was not writable, so the final rename waited. One bit of the draft flipped meanwhile. Once the folder was writable,
`get` said `saved` and exited with 0.

**Cause.** The final audit expires after a few seconds, but its age was looked at only between disk jobs, and not when a job was retried.

**Fix.** Each attempt at the last step first reads every piece again, if the disk has kept the download waiting for longer than an audit is valid
since the last one began. That covers a wait in the middle of the audit too.

**Test.** `test_a_draft_that_rots_during_a_wait_at_the_end_is_repaired`.

**Cost.** After such a wait, the collection is read once more, in a single job that a pause or a stop must wait for. Only an attempt shows whether a
full or write-protected folder will now take the files, so during that wait the draft is read again whenever its audit expires. That is about every 6 s
for a small collection, and after each seven minutes of waiting for 20 GB. A wait for the folder's lock or for an absent disk reads nothing until it ends.

**Failed attempts.** None.
