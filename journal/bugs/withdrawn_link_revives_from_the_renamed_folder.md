# A link that was taken down was served from the renamed folder

**Found by.** A tester of the fix for moved folders.

**How it showed.** In `withdrawn_link_revives_from_the_renamed_folder`, its hidden files went out again.

**Cause.** Listed links followed a moved collection, and the next scan found them whole.

**Fix.** A link that came with a move can be allowed, but is never served.

**Test.** `test_a_link_that_was_taken_down_is_not_served_from_the_renamed_folder` in
`tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
