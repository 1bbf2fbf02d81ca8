# A symbolic link that returned discarded what its first disk had shared meanwhile

**Found by.** An independent tester of moves and checks.

**How it showed.** A file that had been shared there by the real path was truncated, and the check said intact.

**Cause.** The record of a place to which a collection returns was always taken for outdated.

**Fix.** A collection has [one record](../one-place.md). If its link returns to a folder that has since got a record of its own, the request
stops until the owner chooses.

**Test.** `test_a_symbolic_link_that_returns_keeps_what_the_first_disk_has_shared_meanwhile` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** Keeping whichever record had issued further links. If both had, one of them was still lost.
