# A subfolder that was copied into a listed collection lost its exclusions

**Found by.** An independent tester of the operator's tools.

**How it showed.** An unattended publication gave out the file. So it did after a merge with new dates.

**Cause.** Only new collections were searched for copies.

**Fix.** The new files of every changed collection are searched.

**Test.** `test_a_part_that_is_copied_into_a_listed_collection_gets_its_exclusions` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
