# A collection that came back to its first disk got its outdated record

**Found by.** An independent tester of the fixes to moves and sharing.

**How it showed.** The links given out meanwhile ended, and a file that the move had cut short was called intact.

**Cause.** A record followed only to a place that had none.

**Fix.** It also replaces a record whose own moves lead to it.

**Test.** `test_a_collection_that_comes_back_to_its_first_disk_brings_its_later_record` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
