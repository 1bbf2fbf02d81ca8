# `--repair` refilled a folder that had been emptied and shared through its parent

**Found by.** An independent tester of an earlier fix.

**How it showed.** All of a subfolder's visible files were deleted, and its parent was shared again. A `.DS_Store` was left, so the subfolder
could still be checked, and `--repair` brought the files back.

**Cause.** A parent's link with none of the path's files was ignored, in case it had been made while the path's disk was absent.

**Fix.** [Only a person changes a person's files](../repair-plans.md).
A plan includes a missing file only if it is named.

**Test.** `test_putting_one_file_back_does_not_bring_back_the_others_of_an_emptied_folder` in `tests/archive/test_repair_plans.py`.

**Cost.** A person must confirm such a repair.

**Failed attempts.** Two were made on the open case. Both made its test pass, and neither was kept.

- A file counted as having come back with its disk only if it still had the change time in the hash cache. But a check refreshes that cache, so a second
  `--repair` refilled the folder. And after a `chmod` of a disk that really had come back, `--repair` refused to restore a lost file.
- A parent's link was never ignored. `test_a_parent_that_was_shared_without_the_folder_does_not_stop_a_repair` then failed.

A fix could record with the parent's link whether the folder's disk was there.
