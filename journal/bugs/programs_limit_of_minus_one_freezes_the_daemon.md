# A program's limit of -1 froze its home's daemon

**Found by.** A tester of the shared node, on real processes.

**How it showed.** `Limits(upload=-1)` made the daemon spin for good, a limit of NaN ended it, and `monthly=5e9` failed only beside a
daemon.

**Cause.** `Limits` had no bounds, and the node obeys the strictest of its callers'.

**Fix.** `Limits` checks itself whenever one is made, and so also when the node decodes a caller's. It refuses anything but None, 0 or a
number from 1 up. As before, 0 sets no limit, and so does infinity.

**Test.** `test_a_limit_that_no_node_could_keep_is_refused` and the test after it, in `tests/daemon/test_shared_node.py`.

**Cost.** None.

**Failed attempts.** None.
