# A check at the new place kept a moved collection from bringing its baseline

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** Lost files were called intact after the publication, also at a path that had once had a link.

**Cause.** Only a path with no baseline inherited one.

**Fix.** The collection's baseline always comes along, and overrules the place's.

**Test.** `test_a_published_collection_takes_its_record_along_when_it_moves` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
