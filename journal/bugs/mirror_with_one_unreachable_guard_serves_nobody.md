# A mirror whose only guard was unreachable served nobody

**Found by.** An independent tester of the network.

**How it showed.** With two `seed` relays, a finished mirror could not reach its guard, which was still listed. It served nobody while that lasted, and did not say why.

**Cause.** A node that may download [keeps the last unused relay](download_meets_at_a_former_guard.md) for that until its other guards are delisted.

**Fix.** Open, and no attempt was made. Taking that relay would end the mirror's downloads from public seeders for good.

**Test.** `test_a_node_that_may_download_seeds_although_its_only_guard_is_dead` in `tests/onion/test_seed_guards.py` is an expected failure.

**Cost.** None.
