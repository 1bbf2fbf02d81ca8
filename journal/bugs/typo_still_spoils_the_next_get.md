# A mistyped `get` lent its `--update` and `--seed` to the next one, or failed it

**Found by.** An independent tester of an earlier fix.

**How it showed.** While the seeder was offline, `get --update --seed --only typo` was followed by a plain `get`. The first failed, yet the saved edition
was replaced and the home seeded. A corrected `get --update` failed with the first one's typo.

**Cause.** Requests were merged at once, and only their patterns were recorded by round. One typo voided every round's patterns in an update.

**Fix.** [Requests are never merged](../requests-in-order.md), so a typo fails only the request that has it.

**Test.** `test_a_mistyped_update_lends_nothing_to_the_next_get` and `test_an_update_that_leaves_out_a_waiting_updates_typo_succeeds`.

**Cost.** A second `--only` waits for the first.

**Failed attempts.** A transfer recorded which rounds had asked for its seeding and its update, and took either back if all those rounds were refused.
A waiting update that shared a pattern with the mistyped one still failed.
