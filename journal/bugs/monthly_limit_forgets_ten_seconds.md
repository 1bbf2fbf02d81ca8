# A kill renewed the monthly limit, and commands that ran at once multiplied it

**Found by.** An independent tester who checked the promises with real processes.

**How it showed.** With `--monthly-limit 10MB`, a `get` that was killed and run again had fetched 39.6 MB after four runs. Four
commands at once in one home fetched 30 MB.

**Cause.** The total was saved and read again only every ten seconds, even when the limit had been reached.

**Fix.** It is also saved at the next check, within half a second, once the unsaved bytes exceed 1% of what is left of the limit.

At first, each crash could still lose that much, so very many crashes added up. The total is now also saved once the unsaved bytes
exceed 1% of what this process has already saved. Any number of crashes then lose at most 1% of the counted traffic between them.
The meter looks twice a second, so a command can still go half a second beyond the limit, and a crash loses its last half second.
Without a limit, a crash loses up to ten seconds of the figure that is shown.

**Test.** `test_commands_that_are_killed_within_seconds_do_not_renew_the_limit`,
`test_commands_that_run_at_once_soon_hear_of_each_other` and `test_very_many_crashes_do_not_add_up`.

**Cost.** A node that is close to its limit writes to its home up to twice a second. So does any node with a limit when it starts:
at a steady rate, it makes about 300 more writes over its first 17 minutes.

## The last half second

**Fix.** The next check comes when half of what is left would be used at the latest rate, down to 5 ms. A transfer that
begins between two checks can still go beyond the limit until the second
(`test_a_steady_transfer_stops_at_its_limit_and_not_half_a_second_later`).

**Open.** A crash loses what was sent since the last check (`test_a_crash_between_two_checks_forgets_nothing`). Saving an
allowance before spending it was not built. A total never falls, so other commands would take a reserve for traffic, and stop
for the month too early.
