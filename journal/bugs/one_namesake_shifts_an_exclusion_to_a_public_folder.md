# A namesake shifted an exclusion to a public subfolder

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** `raw/README` was deleted and the collection moved, and `raw/*.txt` then withdrew `public/*.txt`.

**Cause.** `public/README` was taken for the moved file, although it had always been there.

**Fix.** Files that are still in their places show no move.

**Test.** `test_a_namesake_that_has_stayed_in_its_place_shifts_no_exclusion` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
