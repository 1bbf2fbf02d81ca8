# A collection that was added after the backup, and then moved, lost its exclusion

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** The restored home gave the file out from the new disk.

**Cause.** The record has no files of such a collection, which was therefore matched only by its path.

**Fix.** It is also matched by its name if its folder has gone. Either match is a question.

**Test.** `test_a_later_collection_keeps_its_exclusion_although_it_has_moved_since_the_restore` in
`tests/client/test_scope_of_requests.py`.

**Cost.** One that is renamed too is still missed.

**Failed attempts.** None.
