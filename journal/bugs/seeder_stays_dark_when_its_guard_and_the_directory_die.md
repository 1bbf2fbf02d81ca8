# A hidden seeder stayed dark when its guard and the directory died together

**Found by.** An independent tester of the network's core.

**How it showed.** A network had two `seed` relays and one directory. The seeder's guard and the directory were killed. The seeder did not turn to the other relay in 240 s.

**Cause.** [The fix for a seeder's own outage](seeders_own_outage_ends_its_downloads_for_good.md) gives up the last unused relay only once somebody else's answer has shown that the line works.
Here the only one who could answer is that relay, and asking it uses it up. To the seeder, this fault and an outage of its own line look the same.

**Fix.** Open. The wait ends when the guard or any one directory is back.

**Test.** `test_a_share_takes_the_last_relay_although_no_authority_is_left_to_show_that_its_line_works` in `tests/onion/test_seed_guards.py` is an expected failure.
`test_a_share_whose_guard_is_dead_takes_the_last_relay_once_one_authority_is_back` tests the end of the wait.

**Cost.** None.

**Failed attempts.** Counting a silent guard as failed, as before that fix, passes the expected failure. But `test_an_outage_of_the_homes_own_line_leaves_a_relay_for_downloads` then fails: a few minutes
offline end the home's downloads from public seeders for good. That is more common and lasts longer, so the earlier fix stays.

**Rejected unbuilt.**

- *Wait much longer first.* A night offline would then do the same harm.
- *Ask the last relay, and count it as used only if it answers.* A question can arrive although its answer is lost, and the relay would then know the address without the home's knowing.
- *Ask a `download` relay.* A hidden seeder must not show its address to that side.
