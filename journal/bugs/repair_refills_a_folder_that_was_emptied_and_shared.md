# `--repair` refilled a folder that had been emptied and shared through its parent

**Found by.** An independent tester of an earlier fix.

**How it showed.** All of a subfolder's visible files were deleted, and its parent was shared again. A `.DS_Store` was left, so the subfolder
could still be checked, and `--repair` brought the files back.

**Cause.** A parent's link with none of the path's files was ignored, in case it had been made while the path's disk was absent.

**Fix.** It is now ignored only if the path has a recorded file that the link would have included. That file has come back since the link was
made, as it would with its disk.

**Open.** Putting one of the deleted files back by hand has the same effect, so `--repair` then restores the others too.

**Test.** `test_a_folder_that_was_emptied_and_shared_through_its_parent_is_not_refilled`.
`test_putting_one_file_back_does_not_bring_back_the_others_of_an_emptied_folder` is the strict expected failure.

**Cost.** If a parent was shared while the disk was absent, and every shared file on it is lost or edited before the next check passes,
`--repair` reports that instead of restoring them. The fix also caused [a refusal to repair a download](repair_refuses_a_download_in_a_shared_folder.md).

**Failed attempts.** Two were made on the open case. Both made its test pass, and neither was kept.

- A file counted as having come back with its disk only if it still had the change time in the hash cache. But a check refreshes that cache, so a second
  `--repair` refilled the folder. And after a `chmod` of a disk that really had come back, `--repair` refused to restore a lost file.
- A parent's link was never ignored. `test_a_parent_that_was_shared_without_the_folder_does_not_stop_a_repair` then failed.

A fix could record with the parent's link whether the folder's disk was there.
