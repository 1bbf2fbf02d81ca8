# A kill renewed the monthly limit, and commands that ran at once multiplied it

**Found by.** An independent tester who checked the promises with real processes.

**How it showed.** With `--monthly-limit 10MB`, a `get` that was killed and run again had fetched 39.6 MB after four runs. Four
commands at once in one home fetched 30 MB.

**Cause.** The total was saved and read again only every ten seconds, even when the limit had been reached.

**Fix.** It is also saved at the next check, within half a second, once the unsaved bytes exceed 1% of what is left of the limit.

**Still open.** A crash can still lose that much, so very many crashes add up, and each running command can go half a second beyond the limit.
Without a limit, a crash still loses up to ten seconds of the figure that is shown. Recording traffic before it is used has not
been attempted. `test_very_many_crashes_do_not_add_up` is an expected failure.

**Test.** `test_commands_that_are_killed_within_seconds_do_not_renew_the_limit` and
`test_commands_that_run_at_once_soon_hear_of_each_other`.

**Cost.** A node that is close to its limit writes to its home up to twice a second.
