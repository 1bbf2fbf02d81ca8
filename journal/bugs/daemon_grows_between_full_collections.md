# A busy daemon grew by 3 MiB a minute

**Found by.** The independent review of e2e0ed49.

**How it showed.** In a storm, one daemon grew from 79 to 147 MiB, and another reached 212. With the known leaks fixed,
a daemon that finished 19 downloads a minute, while relays and seeders were killed and paused, still grew from 61 to
118 MiB in 15 minutes.

**Cause.** Closed connections and finished downloads are reference cycles, with few objects but large buffers. Python
starts a full collection by counting objects, which took such a daemon over 15 minutes. Cancelled timers also kept a
closed seeding alive for up to five minutes.

**Fix.** Every node but a relay makes a full collection each minute, unless it has been nearly idle, and those timers
are closed. The same workload then stays at 72 to 74 MiB. A program that embeds a node keeps its own collector's
settings.

A later run of 30 minutes, at 63897cdc, had one daemon save 575 downloads of 3 MB, up to four at a time, from two hidden seeders
through twelve relays on loopback. Every 15 s, a relay or a seeder was killed or paused for 10 s. The daemon had 70 MiB after one
minute, 81 after five, and 83.9 from the fourteenth minute to the end. Every file was right.

**Test.** `tests/runtime/test_driver.py`.

**Cost.** A pause each minute, in proportion to the live objects.
