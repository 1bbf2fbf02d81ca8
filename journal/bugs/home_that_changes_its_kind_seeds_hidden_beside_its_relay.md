# A public home that was made a hidden one seeded beside its relay

**Found by.** A tester of restores and upgrades.

**How it showed.** Its owner renamed `seeds-public`, as the manual says. A hidden share was then served while the home's relay was listed.

**Cause.** The relay was looked for only before a home's first link.

**Fix.** Every claim to seed hidden looks for it.

**Test.** `test_a_home_that_is_made_a_hidden_one_seeds_nothing_beside_its_relay` in `tests/library/test_relay_beside_seeding.py`.

**Cost.** A few more `stat` calls for each such claim.

**Failed attempts.** None.
