# A seeder whose clock was once ahead is found late after a restart

**Found by.** The independent check of the promises.

**How it showed.** In the storm over whole machines (seed 39005, at 1d790938), a download stayed with slow seeders for over
320 s after the honest one had restarted and said `sharing`. That seeder had earlier started with its clock a year ahead. In
the simulator, that history took two seeds of thirteen past the bound of 120 s. Without it, the worst of 105 took 52 s.

**Cause.** A seeder kept its keys across restarts, so its descriptors had to be ordered across restarts, and their
versions came from the wall clock. The descriptor from the wrong clock named dead introduction points, but outranked every
later one. A download forgot it only after four failed invitations, which are far apart while other peers deliver.

**Fix.** A seeder draws new keys each time that it starts offering a collection, and its versions are a counter in memory.
Nothing is ordered across restarts, so neither the clock nor the age of the home matters. This also helps downloaders
from earlier releases. A whole copy keeps its ring slots, so the new descriptor replaces the old one. The connection key
still comes from the home's secret, so a mirror recognises its own copies as before.

**Test.** `test_a_restarted_seeder_is_soon_found_although_its_clock_was_once_ahead`.

**Cost.** A running download takes a restarted seeder for a new peer, and keeps the old key as [one that has
left](peers_that_left_delay_turns.md). In the simulator, a download's only seeder delivered again 2.8 to 4.0 s after its
restart, against 3.0 to 4.2 s before (18 restarts each). No format changed. A seeder from an earlier release still has
the bug.

**Failed attempts.** None. A saved counter was rejected without a trial, because it goes back with a restored home.
