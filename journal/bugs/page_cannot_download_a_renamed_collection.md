# The page could not download a collection that had been renamed

**Found by.** An independent tester of the clients.

**How it showed.** It offered an update, which failed for good.

**Cause.** Editions are paired by their lasting name, but only a folder of the same name can be updated.

**Fix.** A subscription keeps each successor's name, and a renamed edition is downloaded beside the earlier one.

**Test.** `test_a_renamed_collection_is_not_offered_as_an_update_of_its_old_folder` in `tests/client/test_moved_collections.py`.

**Cost.** Its files are all fetched again.

**Failed attempts.** None.
