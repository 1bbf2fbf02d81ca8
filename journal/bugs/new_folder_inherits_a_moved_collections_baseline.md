# A new folder in a moved collection's place was called damaged

**Found by.** An independent tester of the operator's tools.

**How it showed.** `latest` had been renamed and begun again, and its check missed the files that had moved.

**Cause.** A place's baseline was displaced only if another collection had moved there.

**Fix.** A place that a collection has left no longer expects the names that have gone from it.

**Test.** `test_a_new_folder_in_a_moved_collections_place_does_not_miss_its_files` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
