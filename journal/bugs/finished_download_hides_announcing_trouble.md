# A finished `get --seed` said that it was findable when it was not

**Found by.** An independent tester of the network's core, by reading. It was then shown in the simulator.

**How it showed.** After `saved`, a download's announcements expired, but its status still said `findable`, and it reported nothing.

**Cause.** A seeding that began incomplete left such reports to its download, even after that had ended.

**Fix.** It reports its own trouble from the moment that it is complete.

**Test.** `test_a_finished_download_that_seeds_says_when_it_cannot_renew`.

**Cost.** None.

**Failed attempts.** None.
