# A user whose guards and spares are all dead waits for the next list

**Found by.** The author of [the recovery from dead guards](../dead-guards.md).

**How it showed.** With all twelve gone and no directory, a download stands still, although other relays work.

**Cause.** The limit on spares is what keeps an attacker from steering a user to its own relay.

**Fix.** The owner can allow a further draw with `lanternfish home redraw`, which a running command follows at its next search. Unattended, it stays open: nothing is
lost, and the download goes on when a guard returns or the list replaces them. A user cannot tell twelve dead relays from a provider that blocks those twelve, so any
automatic draw would also be that provider's. For the same reason, no message advises the command.

**Test.** `test_the_owner_can_allow_a_running_download_one_further_draw`. `test_a_download_outlives_its_guards_and_all_their_spares` is an expected failure, and
`test_a_provider_that_lets_only_its_own_relay_through_gets_few_draws` demands the opposite of a user who sees the same.

**Cost.** Each use gives a blocking provider six more draws. The first six raise its chance from 8% to 13%.
