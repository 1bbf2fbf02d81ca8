# A download said that relays refused circuits, when they were dead

**Found by.** An independent checker of the promises.

**How it showed.** After ten of twelve relays were killed, `get` said that relays were refusing new circuits. None had refused any.

**Cause.** A user backs off after timeouts as well as after refusals, but the message named only refusals.

**Fix.** The message names both.

**Open.** The stage is still `busy`, which the page words as a busy network.

**Test.** `test_a_user_whose_relays_have_died_is_not_told_that_they_refuse_circuits`.
`test_the_page_does_not_call_dead_relays_a_busy_network` is the strict expected failure.

**Cost.** None.

**Failed attempts.** Rewording `wait.busy` in `en.json` as "The network is busy, or its relays do not answer." made the expected failure pass. It was not
kept, because the browser test `test_warnings_and_each_kind_of_wait_are_put_plainly` quotes the old sentence, and did not finish in two runs on an
overloaded machine. Changing both lines together is left to try.
