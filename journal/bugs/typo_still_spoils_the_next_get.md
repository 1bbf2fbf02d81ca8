# A mistyped `get` lent its `--update` and `--seed` to the next one, or failed it

**Found by.** An independent tester of an earlier fix.

**How it showed.** While the seeder was offline, `get --update --seed --only typo` was followed by a plain `get`. The first failed, yet the saved edition
was replaced and the home seeded. A corrected `get --update` failed with the first one's typo.

**Cause.** Requests were merged at once, and only their patterns were recorded by round. One typo voided every round's patterns in an update.

**Fix.** A transfer records which rounds asked for its seeding and its update, and takes either back if all those rounds are refused. A typo
voids only the patterns of its own round.

Open, and not attempted: a waiting update that shares one of those patterns fails too (`dropping_a_typo_still_fails_the_update`, found by another tester). Run it again.

**Test.** `test_a_mistyped_update_lends_nothing_to_the_next_get`. `test_an_update_that_leaves_out_a_waiting_updates_typo_succeeds` is the strict expected failure.

**Cost.** A stored transfer gains `terms_by_round`, which earlier releases ignore. Taking a term back restarts the download's task.

**Failed attempts.** None.
