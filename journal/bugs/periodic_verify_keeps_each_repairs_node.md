# `verify --every` without a daemon grew with each repair

**Found by.** An independent tester of the operator's tools.

**How it showed.** The process grew by 5.6 MB for each repair of a collection of 3,000 files.

**Cause.** Each repair starts a node, whose driver exempts all existing objects from garbage collection. That is meant
for a process that runs one node.

**Fix.** After each check, the command lifts that exemption and collects.

**Test.** `test_the_node_of_a_repair_is_not_kept_for_ever`.

**Cost.** One full collection after each check.

**Measured.** With a repair every three seconds, twelve repairs took the process from 64 to 109 MB before the fix. After
it, the process levels off below 90 MB. The first four repairs look the same in both runs, because a node's idle worker
threads hold it for ten seconds. It is then freed after the next check.
