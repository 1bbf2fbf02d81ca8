# A takedown could not be repeated beside another `--without`

**Found by.** An independent tester of the operator's tools.

**How it showed.** A service was refused at every restart.

**Cause.** The folder that was always left out counted as a new path, which might be the collection itself.

**Fix.** Only new paths that would be listed count.

**Test.** `test_a_takedown_can_be_repeated_beside_a_folder_that_is_always_left_out` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
