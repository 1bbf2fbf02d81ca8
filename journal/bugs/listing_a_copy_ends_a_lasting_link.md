# A move in two steps ended a lasting link, and dropped a licence

**Found by.** An independent tester of the clients.

**How it showed.** An archive listed a copy beside its original, and later dropped the original.

**Cause.** Identical folders have one entry, which took the shorter name. The copy still counted as a new collection.

**Fix.** The entry keeps the name that was cited. If the folder that gave it leaves, a copy with no description of its own
continues that collection.

**Test.** `test_a_move_in_two_steps_keeps_the_lasting_links_and_licences` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
