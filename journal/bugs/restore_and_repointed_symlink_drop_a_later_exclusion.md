# After a restore, a later collection lost its exclusion on a new disk

**Found by.** An independent tester of the operator's tools.

**How it showed.** It was named through the same symbolic link, and the excluded file went out.

**Cause.** Nothing knew where the paths of the collections in a restore's record had led.

**Fix.** Retired collections are among the known aliases.

**Test.** `test_a_collection_that_only_a_restores_record_knows_follows_its_symbolic_link` in
`tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
