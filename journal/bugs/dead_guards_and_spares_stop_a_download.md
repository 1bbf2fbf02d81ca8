# A user whose guards and spares were all dead waited for the next list

This also covers `download_whose_guards_and_spares_die_waits_for_the_next_list`.

**Found by.** The author of [the recovery from dead guards](../dead-guards.md), and again by a tester of networks with the real periods.

**How it showed.** With all twelve gone, a download stood still, although other relays worked. With the real periods, that lasted ten minutes or more.

**Cause.** The limit on spares is what keeps an attacker from steering a user to its own relay, so only a list could replace them.

**Fix.** A user cannot tell twelve dead relays from a provider that blocks those twelve, but the directories can. When no guard answers, the user asks them for a list anyway.
It now also asks which relays they cannot reach, and names none itself. If a majority say so of all its guards, it replaces dead spares as the next list would, from the same allowance of draws,
and avoids the silent relays in its paths. A user who is left with one guard remembers for ten minutes, in place of 20 s, which relays have failed.

**Open.** If a majority of the directories are gone as well, nobody can confirm the deaths, and any automatic draw would also be a blocking provider's. The download then goes on when a
guard or the directories return, or the owner allows a draw with `lanternfish home redraw`. No message advises that command, since the victim of a block would see the advice too.

**Test.** `tests/directory/test_outages.py`, and `test_the_owner_can_allow_a_running_download_one_further_draw`. `test_a_download_outlives_its_guards_and_all_their_spares` has no
directory, and is an expected failure. `test_a_provider_that_lets_only_its_own_relay_through_gets_few_draws` demands the opposite of a user who sees the same.

**Cost.** Two new messages. An attacker who can flood all of a user's guards and spares needs about 80 s for the draws that three minutes around a vote already gave it.
Each `home redraw` gives a blocking provider six more draws. The first six raise its chance from 8% to 13%.

**Failed attempts.** Replacing the spares was not enough. With 19 of 28 relays dead, a reader found a dead middle every three seconds and forgot it after twenty, so it never knew
of more than seven. In the simulator, 17 of 64 readers stood still for over two minutes, and 10 of 64 once those who had the directories' word avoided the silent relays. With the longer memory, none of 96 did,
and the longest stall was 100 s.

**Not built.** An early vote. Noticing the deaths takes the directories two to three minutes, and the vote one more.
