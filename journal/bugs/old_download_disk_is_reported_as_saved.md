# A restored folder was reported to have a file that it lacked

**Found by.** An independent tester of the core, on real processes.

**How it showed.** A folder was restored from a backup taken between two `get --only`. The daemon listed both files as saved, for good.

**Cause.** The folder's record was compared with the request only if that was for every file.

**Fix.** Every chosen file must be in the record. Otherwise the download waits, and says to get it again.

**Test.** `test_a_chosen_file_that_a_restored_folder_lacks_is_not_called_saved`.

**Cost.** None.

**Failed attempts.** None.
