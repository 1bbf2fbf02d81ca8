# A home that had once been restored was held again after a move

**Found by.** An independent tester of the changes to restores.

**How it showed.** A home without a daemon was renamed into a folder that it could not write, and all its links were held.

**Cause.** That was taken for [a sandbox](sandbox_leaves_a_stale_record.md).

**Fix.** That rule does not apply to a home that has moved.

**Test.** `test_a_restored_home_is_not_held_again_when_it_moves_to_a_folder_that_it_cannot_write` in
`tests/library/test_rollback.py`.

**Cost.** None.

**Failed attempts.** None.
