# A symbolic link that returned discarded what its first disk had shared meanwhile

**Found by.** An independent tester of moves and checks.

**How it showed.** A file that had been shared there by the real path was truncated, and the check said intact.

**Cause.** The record of a place to which a collection returns was always taken for outdated.

**Fix.** It is kept if it has issued further links, and the other place has not. If both have, the returning one still wins, since their
records of changes cannot be put in one order.

**Test.** `test_a_symbolic_link_that_returns_keeps_what_the_first_disk_has_shared_meanwhile` in `tests/client/test_baselines.py`.
Its second case is an expected failure.

**Cost.** None.

**Failed attempts.** None.
