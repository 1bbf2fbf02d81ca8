# A hidden seeder exceeded its upload limit in single seconds

**Found by.** The project's own tests and measurements.

**How it showed.** `tests/swarm/test_limits.py` failed now and then, with 252,000 bytes in a second under a limit of
250,000. With the most unequal lanes, a second held 260,820 bytes.

**Cause.** Each lane adds its secret delay after the shaper. When traffic moved from a lane with a long delay to one with
a short delay, the cells of both left together.

**Fix.** A user's uplink remembers when the cells of the last second really left. While one more would exceed the limit,
both the shaper and the lanes hold their cells back.

**Test.** `tests/swarm/test_limits.py`, which now checks a sliding second.

**Cost.** At the limit, a cell may be delayed by up to about a tenth of a second more. The limit is rounded down to whole
cells per second.
