# A whole collection got its sample's licence

**Found by.** A tester of the fix for moved folders.

**How it showed.** In `new_collection_inherits_a_retired_samples_licence`, twelve interviews went out as CC0.

**Cause.** A folder with all of a collection's files was its successor, however many more it had.

**Fix.** With more than twice as many files, and another name and path, it is new, and that is a question.

**Test.** `test_a_sample_does_not_pass_its_licence_to_the_whole` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
