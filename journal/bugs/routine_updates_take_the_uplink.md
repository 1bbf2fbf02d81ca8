# Routine updates for many sources took a relay's uplink

**How it showed.** Found in [the fix that lets updates skip the queue](list_queue_shows_other_users_polls.md). A
stranger with an IPv6 /32 asked for a long difference from a hundred new /48s a second, and the answers came to more
than a 10 Mbit/s relay's whole uplink.

**Cause.** Each source had its own allowance outside the lists' tenth of the uplink, and nothing limited their sum.

**Fix.** The sources of one subnet together get 128 parts, and one more a second. Further updates wait in the queue. A
limit for all subnets together was not added, because any stranger could watch it, and would again see when somebody
else polled.

**Test.** `test_the_sources_of_one_provider_cannot_take_the_uplink_with_routine_updates` in
`tests/directory/test_cache.py`.

**Cost.** A stranger with eight or more addresses in a user's own subnet can see when that subnet polls a relay. The sum
still grows with the number of an attacker's subnets, by at most one part a second for each.

**Failed attempts.** None.
