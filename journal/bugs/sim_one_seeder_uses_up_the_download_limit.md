# One seeder used up a reader's download limit

**Found by.** The independent review of e2e0ed49.

**How it showed.** A seeder kept offering a piece and taking it back, and the reader's other downloads got nothing.

**Cause.** The limit was charged for requests, including those that were cancelled.

**Fix.** It is charged for the chunks that arrive. Each download keeps no more than the unspent allowance requested,
and half of that is shared equally among its connections.

**Test.** `tests/swarm/download/test_costly_seeders.py` and `tests/swarm/test_limits.py`.

**Cost.** After a pause, a burst may last 2.5 s at the limit, where it was 1 s. On paths with a round trip above 2.5 s,
a single download stays below the limit.
