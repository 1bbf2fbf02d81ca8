# Beside a household's uploads, a node doubled its idea of its line until it crashed

**Found by.** The independent review of a58953ad, which also suspected the downlink and the saved rate.

**How it showed.** A reader of a slow seeder shared its line with another program's uploads. `status` soon showed terabytes a second, and
after about 75 minutes `get` died of an `OverflowError`. The downlink's estimate doubled in the same way. A restart began at the inflated rate.

**Cause.** In a contest, a node measures its line every 90 s by overflowing it. If it had too little traffic for that, it doubled the peak,
with no bound. Half of the resulting rate then passed for proven, and was saved in eight bytes. Lifting a high upload limit also saved half of that limit.

**Fix.** No estimate grows without traffic to bear it out. The peak doubles only until the traffic that was just delivered fills half of its part, in
both directions. A rate is saved only if four fifths of it have been delivered. It has a new key, so what 0.2.0 saved is never read.

With only that, the script held, but its 10 Mbit/s line was still rated at up to 67. Jitter can make two cells seem to have left the line microseconds apart, and
that passed for a delivered rate. Such a rate is now taken over at least 30 ms. In 20,000 simulated seconds of two pings a second on a shared line of 10 Mbit/s, the highest
rate fell from 174, 378 and 356 Mbit/s to 9.8, 9.0 and 8.1, on three seeds.

**Test.** `tests/link/test_bounded_estimates.py`, whose six cases fail on a58953ad.

**Cost.** The first start after the upgrade searches for the uplink's rate from 4 Mbit/s, as a new home does. A node whose traffic is light, and then
grows during a contest, keeps to its part of the old peak until the next measurement.
