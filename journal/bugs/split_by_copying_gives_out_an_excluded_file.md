# A copy of a collection, or of a part, gets none of its exclusions

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** `publish --all-new-files` gave out the copy of a file that had been excluded before it was ever published.

**Cause.** An unchanged collection is not sought in other folders. Nor is a small part whose files have new dates.

**Fix.** Open. Without `--all-new-files`, the file is asked about.

**Test.** `test_a_copy_of_an_unchanged_collection_gets_its_exclusions` in `tests/client/test_moved_collections.py`, an expected
failure.

**Cost.** None.

**Failed attempts.** None was built. Left to try: seek every collection that has exclusions whenever a folder is new.
