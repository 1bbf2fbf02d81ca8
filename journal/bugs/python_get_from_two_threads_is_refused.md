# Of two threads that got one link, the slower was told that it had been cancelled

**Found by.** An independent tester of the clients.

**How it showed.** Two threads called `get` for one link and folder. The one with a slow `progress` callback raised `Refused`,
although the collection was saved. One caller's timeout or exception likewise ended the other's download.

**Cause.** The calls share one transfer, and the first to end removed it.

**Fix.** The calls for each link or shared path are counted. The last to end removes the transfer, unless one of them has begun to
seed it.

**Test.** `test_a_download_outlives_another_call_for_the_same_link`.

**Cost.** A node keeps a few hundred bytes for each link and path that it has been given.
