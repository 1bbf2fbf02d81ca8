# A split lost an exclusion that spelled its folder otherwise

**Found by.** An independent tester of the operator's tools.

**How it showed.** `tapes/names.csv` excluded a file in `Tapes`, until that folder became a collection.

**Cause.** Patterns ignore case and the form of accents, but their translation for a new place did not.

**Fix.** It compares names as patterns do.

**Test.** `test_a_split_keeps_an_exclusion_that_spells_its_folder_otherwise` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
