# A `--without` with a former path let its collection go out again

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** After a move, the owner updated `--subfolders` and forgot `--without`.

**Cause.** [An earlier fix](takedown_command_cannot_be_started_again.md) accepted any retired path.

**Fix.** Such a path is accepted only if the request adds no folder.

**Test.** `test_a_takedown_by_a_former_path_is_refused_while_new_folders_come_in` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
