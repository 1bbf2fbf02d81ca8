# A `get` that had failed passed its selection and its `--seed` on to a later update

**Found by.** An independent tester of the clients.

**How it showed.** With a daemon, `get --seed` of a new edition failed, and advised `--update`. `get --update --only index.txt` then saved the
whole collection, and seeded it.

**Cause.** Requests for one link are merged unless the earlier one has a stored refusal, and this failure stores none.

**Fix.** An update of another edition takes the place of a plain download that has not been saved, since that download cannot succeed in
that folder. A download that fails for any other reason is still retried by the daemon, and a later `get` still adds to it.

**Test.** `test_a_get_that_failed_for_want_of_update_passes_nothing_on_to_the_update`.

**Cost.** A plain `get` that is still waiting then fails, instead of sharing in the update.
