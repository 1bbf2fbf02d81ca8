# A timed burst shows which guard carries a peer's download

**Found by.** A developer, who needed something to compare with [an attack on grants](../grants.md#what-grants-tell-an-attacker).

**How it showed.** In the simulator, a peer downloaded from a hidden seeder at up to 20 Mbit/s, and sent a burst through each of about 45
candidates to its own relay. With 300 cells each, a guard was among its best three guesses in 5 runs of 5, and with 60 cells in 3 of 5.
Nobody else used the network. The attack reads no grant. [A stronger form](../attacks-on-load.md#the-bar) works on a busy network too, and against readers.

**Cause.** The download's cells take turns with the burst in the guard's uplink, which stretches the burst.

**Fix.** Open, and not attempted. Any scheduler that gives one circuit the capacity that others leave shows how much they leave.

**Test.** `test_a_timed_burst_finds_no_guard` in `tests/attackers/test_side_channels.py`, a strict expected failure.
