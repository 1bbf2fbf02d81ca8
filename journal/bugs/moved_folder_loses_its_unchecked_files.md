# `verify` missed recent files that a move had lost

**Found by.** An independent tester of the fixes to homes and checks.

**How it showed.** A folder was moved, and a symbolic link left. Files that had been shared since the last check were not
expected.

**Cause.** The baseline was found by the old name, and its amendments only by the new one.

**Fix.** A check also looks under each name that the path leads through.

**Test.** `test_a_moved_folder_keeps_the_files_that_no_check_has_seen` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
