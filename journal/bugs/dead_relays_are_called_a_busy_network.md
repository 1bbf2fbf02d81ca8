# A download said that relays refused circuits, when they were dead

**Found by.** An independent checker of the promises.

**How it showed.** After ten of twelve relays were killed, `get` said that relays were refusing new circuits. None had refused any.

**Cause.** A user backs off after timeouts as well as after refusals, but the message named only refusals.

**Fix.** The message names both, and so does the page's sentence for the stage `busy`.

**Test.** `test_a_user_whose_relays_have_died_is_not_told_that_they_refuse_circuits`.
`test_the_page_does_not_call_dead_relays_a_busy_network` covers the page.

**Cost.** None.
