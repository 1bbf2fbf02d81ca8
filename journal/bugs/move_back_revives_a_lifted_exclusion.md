# An exclusion that was lifted on a spare disk returns when the collection does

**Found by.** An independent tester of moves and checks.

**How it showed.** The collection was shared through a symbolic link. The share said that the file was excluded, and its link ended.

**Cause.** The exclusions of both places apply after a move, and the first place still has the old one.

**Fix.** [The record moves](../one-place.md), and leaves no copy behind.

**Test.** `test_an_exclusion_that_was_lifted_on_a_spare_disk_does_not_return` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None was built. Dropping the first place's rules would also drop an exclusion that was added or repeated there
meanwhile, which would be a leak. Its record does not say when a pattern was last stated.
