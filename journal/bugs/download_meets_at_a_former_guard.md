# A download met a public seeder at a relay through which its home had been seeding

**Found by.** The storm over whole machines.

**How it showed.** In storms 50004 and 50005, one relay had both addresses. This is K10.

**Cause.** If the first relay that a download drew had failed lately, it drew again among all, including the guards that had seen
its address.

**Fix.** Partly open. The second draw leaves out every guard that the home has used. If the others are all dead, the download
waits for them, and says so. Two cases remain. In a network that lists no other `seed` relay at all, the download still uses a
former guard once its share has ended. An emptied or restored home has forgotten which guards it used.

**Test.** `test_a_download_waits_for_a_dead_relay_rather_than_meet_at_a_former_guard` in `tests/onion/test_seed_guards.py`. The
open cases are the expected failures of `test_a_download_never_meets_at_a_former_guard`.

**Cost.** In a small network, a download from a public seeder can wait until a dead relay returns or is delisted.

**Failed attempts.** None was built. Waiting in the first open case would last for the guards' whole term, and the contract says
that three relays are enough. Meeting a public seeder through a hop of its own would close that case, and needs a change to the
introduction.
