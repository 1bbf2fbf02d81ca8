# Round trips through relays behind NAT named a reader's guard

**Found by.** The author of the attack `anchor_round_trips`.

**How it showed.** In a model, a seeder with no relay named a guard in 12 runs of 20 after 1,000 connections, which is about an hour.

**Cause.** Few such relays can follow each guard, and [a random delay](../lanes.md#round-trips-through-relays-behind-nat) only blurred their round trips.

**Fix.** The reader pads each such circuit to 600 ms beyond its guard, from the round trips that the hops report. A pair of links that is longer is not hidden. In two runs of the attack
on the simulator, the true guards came 274th or later among about 1,000. Such runs last ten minutes, which the earlier delay withstood too, and the attack has no model of the padding or of longer paths. They are thin evidence.

**Test.** `test_every_circuit_through_an_outbound_relay_has_the_same_round_trip_beyond_its_guard` in `tests/directory/test_outbound.py`.

**Cost.** These circuits are delayed by 220 ms on average in place of 110, and by up to 600 ms where relays are close together.
