# A copied home asks about every new file from then on

**Found by.** An independent tester of the fixes to checks and restores.

**How it showed.** A service that had never excluded anything exited at each new file, after its home was copied to a new disk.

**Cause.** Without its record, the home cannot know that no later exclusion was lost, and such a pattern could match any new file.

**Fix.** The doubt is kept apart from the mark that something has been excluded, and `home confirm --up-to-date` ends it. Without
that word the question stays: only the owner can know that the copy is the latest, and leaking such a file would be worse.

**Test.** `test_a_copy_asks_about_new_files_until_it_is_said_to_be_up_to_date` in `tests/library/test_rollback.py`.

**Cost.** None.

**Failed attempts.** None.
