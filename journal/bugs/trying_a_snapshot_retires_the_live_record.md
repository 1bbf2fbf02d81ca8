# A daemon that was tried in a snapshot retired the live home's record

**Found by.** An independent tester of the changes to restores.

**How it showed.** The snapshot lay in another folder. After the rollback, the home served an excluded file unconfirmed.

**Cause.** The snapshot passed for a home that had been moved, since only the records in its own folder were compared.

**Fix.** A home that seems to have moved is a copy if the record in its earlier place is ahead of it.

**Test.** `test_a_snapshot_that_is_tried_in_another_folder_leaves_the_live_record_alone` in `tests/library/test_rollback.py`.

**Cost.** Until its first change, a moved home reads its earlier folder at each start.

**Failed attempts.** None.
