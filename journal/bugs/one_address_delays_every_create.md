# One address could delay every other user's CREATE by a tenth of a second

**Found by.** An independent tester of the relays.

**How it showed.** In the simulator, 256 junk CREATE cells from one address made another user's circuit of one hop take
208 ms instead of 100. By reasoning, a peer that makes a hidden seeder build a circuit could so test a candidate guard for
300 KB. No such search was run.

**Cause.** [The queue that spreads a burst of handshakes](a_burst_of_handshakes_stalls_a_relay.md) was first in, first out
for all sources together. Before that queue, the same burst stopped the whole relay for about 60 ms.

**Fix.** A user may have four CREATE cells in the queue. Further ones wait in a second queue, the cells from listed relays wait in a
third, and the three take turns. One address now adds under 5 ms. Relays cannot delay a guard's users, and users cannot delay the
circuits that come from relays, except by sending through relays.

Two parts are open. A hostile relay still delays the cells of the other relays, and 62 addresses those of other users, each by
0.1 s. A user's own fifth simultaneous CREATE also waits behind a flood. Many addresses look like as many honest users who start
together, so no order can spare the one that is honest.

**Test.** `test_a_burst_of_creates_does_not_delay_another_users_circuit` in `tests/relay/test_handshake_bursts.py`, where the two
open parts are strict expected failures.

**Cost.** While all the queues are in use, a cell may by calculation wait up to 0.6 s instead of 0.2. Neither formats nor the protocol changed.

**Failed attempts.** Two other orders were built, and run against 400 junk cells from one relay, which otherwise add 180 ms.

- With a queue for each relay, a circuit gained 1 ms if it came through another relay, and 180 ms if it came through the same one.
  Whoever sends junk through a candidate would so learn whether it is a seeder's guard, which is worse than the bug.
- Serving the newest cell first removed the delay after a burst. But when the same cells were spread over 0.1 s, 17 of 20 circuits that
  arrived meanwhile gained 10 to 153 ms, where the present order adds at most 80.

**The search was then run** (`python -m tests.attackers.side_channels.delayed_creates SEED 60 CREATE`). The attacker runs the rendezvous point, and is told when the seeder's CREATE
would reach each candidate. It makes 24 trials of each, with 620 junk cells from 62 addresses, on an otherwise idle network. The table gives the ranks of the three true guards.

| seed | candidates | junk CREATE cells | junk DESTROY cells, which never enter the queue |
|---|---|---|---|
| 1 | 17 | 1, 9, 14 | 1, 7, 12 |
| 2 | 13 | 2, 3, 4 | 1, 7, 9 |
| 3 | 14 | 1, 2, 9 | 3, 9, 14 |
| 4 | 12 | 1, 2, 3 | 1, 2, 5 |
| guards among the best three, where chance gives 2.6 | | 8 | 5 |

Either kind of junk put a guard first in three runs of four, the second probably by filling the guard's downlink. No order of the queue therefore closes the leak, which is a
case of [flooding the guards](../../docs/threat-model.md#flooding-the-guards-themselves-is-not-prevented). With six trials of 372 cells, no run of three put a guard first by its queue.

Having the seeder finish each rendezvous at a fixed time after the introduction was not built. The delay arises after the seeder has sent its CREATE, and these runs time that
cell's arrival at the attacker's own relay, so they would be the same. It would cost every connection up to 0.6 s, and hinder only an attacker who runs no relay.
