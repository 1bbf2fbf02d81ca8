# A copy of a collection, or of a part, got none of its exclusions

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** `publish --all-new-files` gave out the copy of a file that had been excluded before it was ever published.

**Cause.** An unchanged collection was not sought in other folders. Nor was a small part whose files have new dates.

**Fix.** A new folder gets the exclusions of each listed collection from which it has a file that no other collection has.

**Test.** `test_a_copy_of_an_unchanged_collection_gets_its_exclusions` in `tests/client/test_moved_collections.py`.

**Cost.** In a home with exclusions, a publication that adds a folder loads every collection's hashes.

**Failed attempts.** None.
