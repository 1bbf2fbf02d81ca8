# A mirror that was killed while it began an update deleted its other collections

**Found by.** A tester of the fixes to mirrors. [The fix of kept collections](kept_collection_is_deleted_for_its_next_edition.md)
caused it, and no release had it.

**How it showed.** After the restart it believed that it was at 151% of its limit, and gave up four collections, for which their
publisher vouched.

**Cause.** The update had some of its links, and no list of files yet, so it was charged nearly its whole size.

**Fix.** A folder that has nothing but links to other files is not a copy yet, so the update is planned again.

**Test.** `test_a_kill_while_an_update_is_linked_costs_no_other_collection` in `tests/client/test_kept_collections.py`.

**Cost.** If the catalogue moves on first, those links stay, and `prune` does not show them.

**Failed attempts.** None.
