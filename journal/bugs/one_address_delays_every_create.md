# One address could delay every other user's CREATE by a tenth of a second

**Found by.** An independent tester of the relays.

**How it showed.** In the simulator, 256 junk CREATE cells from one address made another user's circuit of one hop take
208 ms instead of 100. By reasoning, a peer that makes a hidden seeder build a circuit could so test a candidate guard for
300 KB. No such search was run.

**Cause.** [The queue that spreads a burst of handshakes](a_burst_of_handshakes_stalls_a_relay.md) was first in, first out
for all sources together. Before that queue, the same burst stopped the whole relay for about 60 ms.

**Fix.** A user may have four CREATE cells in the queue. Further ones wait in a second queue, and the two take turns. One
address now adds under 5 ms.

One part is open. The cells from all listed relays stay in the first queue, because delays would otherwise show which
circuits come from the same relay. A hostile relay can therefore still cause the delay. By reasoning, so can
dozens of addresses, and a user's own fifth simultaneous CREATE still waits behind a flood.

**Test.** `test_one_senders_burst_of_creates_does_not_delay_another_users_circuit` in `tests/relay/test_handshake_bursts.py`.
Its case of a listed relay is a strict expected failure.

**Cost.** While both queues are in use, a cell in the longer one may wait up to 0.4 s instead of 0.2. Neither formats nor
the protocol changed.

**Failed attempts.** None.
