# A restore took down a collection that had only been renamed

**Found by.** A tester of restores and upgrades.

**How it showed.** The restored home marked the old path as taken down. Repeating the move carried the mark along, and the next edition dropped the
collection unasked.

**Cause.** The backup's edition was compared with the later one by path.

**Fix.** They are compared by each collection's key. What was excluded or taken down in the new place applies to the old one too, where a copy may
have stayed.

**Test.** `test_a_restore_takes_a_renamed_collection_down_only_if_its_owner_has` in `tests/client/test_moved_collections.py`.

**Cost.** None. The owner still repeats the move.

**Failed attempts.** Making the move during the restore was rejected unbuilt. The record lacks the inode number by which a repeated exchange of two
folders is recognised, so the owner's own repetition would have undone it.
