# A mirror whose only guard was unreachable served nobody

**Found by.** An independent tester of the network.

**How it showed.** With two `seed` relays, a finished mirror could not reach its guard, which was still listed. It served nobody while that lasted, and did not say why.

**Cause.** A node that may download [keeps the last unused relay](download_meets_at_a_former_guard.md) for that until its other guards are delisted.

**Fix.** Open. The mirror now says that its relays are failing, why it leaves the other alone, and what ends the wait. It still serves nobody meanwhile.

**Test.** `test_a_node_that_may_download_seeds_although_its_only_guard_is_dead` in `tests/onion/test_seed_guards.py` is an expected failure.
`test_a_node_that_may_download_says_why_it_cannot_seed_and_does_both_afterwards` tests the reason.

**Cost.** None.

**Failed attempts.** A mirror with a whole copy was made to take the last relay after a minute, as a plain share does. The expected failure then passed. But after its
guard had been away for three minutes and had returned, the home's next download from a public seeder did not finish in 120 s, and could not have until the network listed a third
`seed` relay. That trades a wait which ends with the fault for one that does not, and the mirror would miss every later edition of a public publisher, so it was undone.

Seeding and meeting a public seeder each need a `seed` relay that the other has never used. While only one can be reached, no rule can give both.
