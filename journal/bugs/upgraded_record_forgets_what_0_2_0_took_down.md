# An upgraded record lacked the collections that 0.2.0 had taken down

**Found by.** An independent tester of the changes to restores.

**How it showed.** After a restore from before such a takedown, `publish --keep --all-new-files` listed the collection again.

**Cause.** 0.2.0 kept no note of what it had taken back.

**Fix.** The record also has the paths of the last edition. A restored home takes back those of its own that are not among them.

**Test.** `test_nor_if_the_release_that_dropped_it_kept_no_note_of_that` in `tests/client/test_restored_homes.py`.

**Cost.** None.

**Failed attempts.** None.
