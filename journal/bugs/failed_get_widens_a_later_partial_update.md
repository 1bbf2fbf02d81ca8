# A `get` that had failed passed its selection and its `--seed` on to a later update

**Found by.** An independent tester of the clients.

**How it showed.** With a daemon, `get --seed` of a new edition failed, and advised `--update`. `get --update --only index.txt` then saved the
whole collection, and seeded it.

**Cause.** Requests for one link were merged unless the earlier one had a stored refusal, and this failure stored none.

**Fix.** [Requests are never merged](../requests-in-order.md). They run in order, and one that has failed passes nothing on.

**Test.** `test_a_get_that_failed_for_want_of_update_does_not_make_the_update_seed`, `test_nor_does_it_widen_the_update` and
`test_a_waiting_get_does_not_succeed_through_a_later_update`.

**Cost.** A plain `get` that is still waiting fails by itself, although an update behind it would have saved its files.

**Failed attempts.** f43b6773 let the update take the earlier request's place altogether. The model-based test then found a file that had been selected and was
never saved (`model_test_is_red_since_f43b6773`), because the daemon cannot tell a request that has failed from one that is still waiting. Losing a choice is worse than fetching too much.
