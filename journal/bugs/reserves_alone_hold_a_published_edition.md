# An update misses an edition that only the reserves hold

**Found by.** An independent tester of the fixes to the ring.

**How it showed.** Three replicas were cut off during a publication, and then the publisher was. With every relay back, 3 of 16
updates succeeded with the old edition.

**Cause.** A publisher counts the reserves among the two relays that must have its pointer, but a reader asks only replicas.

**Fix.** Every lookup of a pointer also reads two reserves, once, and an update waits for them as it does for the replicas. A
publisher announces to the first four relays that work, and any four of the eight include one of the five that are read. A reserve's
empty page does not count as the ring's first answer. Two reserves may always stay silent, so a network of six waits for none.

A publisher that reached fewer than four of the eight, and then went offline, could still be missed. So `published`
[now needs four](../silence-is-no-answer.md), and a lookup reads any five.

**Test.** `test_an_edition_that_only_the_reserves_hold_is_not_passed_over` in `tests/client/test_restarted_ring.py`, with three to six
relays cut off. The test after it has dead reserves.

**Cost.** Five circuits for each lookup of a pointer instead of three. In the simulator, one to three dead relays among the eight
delayed the answer to between 3.0 and 7.2 s, where an update takes at least 4 s anyway.

**Failed attempts.** Two were rejected unbuilt. Reading seven of the eight would cover any two holders, but two dead relays would then
make every update take 25 s. A publisher that counted only replicas could not publish while three were down.
