# A remembered takedown missed a renumbered folder

**Found by.** A tester of the fix for moved folders.

**How it showed.** In `refused_takedown_hits_the_wrong_renumbered_folder`, another collection was withdrawn, and the unwanted
one stayed.

**Cause.** A takedown is remembered by path, and applied before folders are matched.

**Fix.** If the match finds such a collection in another's place, the owner is asked.

**Test.** `test_a_collection_that_was_left_out_and_has_taken_anothers_place_is_a_question` in
`tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
