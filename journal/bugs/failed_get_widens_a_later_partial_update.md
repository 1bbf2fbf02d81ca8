# A `get` that had failed passed its selection and its `--seed` on to a later update

**Found by.** An independent tester of the clients.

**How it showed.** With a daemon, `get --seed` of a new edition failed, and advised `--update`. `get --update --only index.txt` then saved the
whole collection, and seeded it.

**Cause.** Requests for one link are merged unless the earlier one has a stored refusal, and this failure stores none.

**Fix.** An update of another edition no longer inherits `--seed` from a plain download that has not been saved, since that download cannot succeed in
that folder. Open: it still inherits the selection, and so may fetch more than its `--only` names. `remove` the failed transfer first.

**Test.** `test_a_get_that_failed_for_want_of_update_does_not_make_the_update_seed`. `test_nor_does_it_widen_the_update` is the strict expected failure.

**Cost.** If a plain `get --seed` is still waiting, it shares in the update and exits with 0, but nothing is seeded (`waiting_get_seed_succeeds_without_seeding`,
found by a tester of this fix). That is an open bug, which `test_a_waiting_get_that_succeeds_through_a_later_update_still_seeds` shows. Seeding unasked was worse.

**Failed attempts.** f43b6773 let the update take the earlier request's place altogether. The model-based test then found a file that had been selected and was
never saved (`model_test_is_red_since_f43b6773`), because the daemon cannot tell a request that has failed from one that is still waiting. Losing a choice is worse than fetching too much.
