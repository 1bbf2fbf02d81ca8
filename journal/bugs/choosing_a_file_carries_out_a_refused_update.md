# Choosing a file carried out a `get --update --seed` that had been refused

**Found by.** An independent tester of the clients.

**How it showed.** With a daemon, `get --update --seed --only typo` failed. The reader later chose a file of that link in the page. The
saved edition was replaced without a question, and the home began to seed.

**Cause.** The refused transfer kept its update and its seeding. [An earlier fix](refused_get_goes_ahead_in_the_daemon.md) dropped them for a
later `get`, but `choose` and `resume` kept them, and cleared the refusal.

**Fix.** `choose` and `resume` drop them too. `choose` also leaves the refusal on a download that is paused, so a later `get` does not
inherit an update that was paused for being refused.

**Test.** `test_choosing_or_resuming_does_not_carry_out_a_refused_update`.

**Cost.** Such a choice now fails because the folder holds another edition, until the update is asked for again.
