# A mirror that had lost its way to the seed relays said `mirrored`

**Found by.** An independent tester of the core.

**How it showed.** It was cut off from them while it fetched, and said `mirrored` 70 s later. With the publisher offline, a reader got
nothing.

**Cause.** [The earlier fix](mirror_without_udp_says_mirrored.md) asked only whether the edition had ever been announced.

**Fix.** `mirrored` also waits while the edition's seeding has a wait, and gives its cause. A seeding's wait now lasts until it can be
found again, for shares too.

**Test.** `test_nor_does_one_that_has_lost_its_way_to_the_seed_relays_since` in `tests/client/test_cut_off.py`.

**Cost.** None. An outage of the last few seconds is still unknown to the mirror.

**Failed attempts.** The first rule alone failed the test. A seeding dropped its wait whenever the cause was in doubt, which happened again
and again during one outage.
