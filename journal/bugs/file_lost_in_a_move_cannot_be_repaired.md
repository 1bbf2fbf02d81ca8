# A file that was lost in a move could not be repaired

**Found by.** An independent tester of the operator's tools.

**How it showed.** A script had published from the new disk, and a friend still seeded the earlier edition.

**Cause.** A repair asked only for the links of the new place.

**Fix.** It also asks for those that the collection has brought along.

**Test.** `test_a_repair_also_asks_for_the_links_from_before_a_move` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
