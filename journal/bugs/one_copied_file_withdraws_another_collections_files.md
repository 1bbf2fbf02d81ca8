# One copied file brought exclusions that withdrew another collection's files

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** A photograph came from a folder that excluded `*.pdf`, and the nightly publication dropped all the minutes.

**Cause.** [An earlier fix](part_that_is_split_off_gets_no_exclusions.md) gave whole patterns to any folder with such a file.

**Fix.** A listed collection takes on another's exclusions only for the files that have just arrived, each by its path.

**Test.** `test_a_file_from_another_collection_withdraws_none_of_a_folders_own` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
