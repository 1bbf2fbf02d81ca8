# Routine updates for many sources took a relay's uplink

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** Found in [the fix that lets updates skip the queue](list_queue_shows_other_users_polls.md). A
stranger with an IPv6 /32 asked for a long difference from a hundred new /48s a second, and the answers came to more
than a 10 Mbit/s relay's whole uplink.

**Cause.** Each source had its own allowance outside the lists' tenth of the uplink, and nothing limited their sum.

**Fix.** The sources of one subnet together get 128 parts, and one more a second. Further updates wait in the queue. A
limit for all subnets together was not added, because any stranger could watch it, and would again see when somebody
else polled.

Strangers in a user's subnet could watch that subnet's limit too: they got 125 answers instead of 128 if the user had
polled. A source therefore first spends its own savings, which grow by one part every 40 seconds from its first poll, up
to 16. A flood cannot push a source out of the table of savers. What savings do not cover still shows, above all a
source's first poll, and every poll of a source that arrives while 4,704 others fill that table. That is open, because
parts given to unknown sources without any shared limit are the bug itself.

**Test.** `test_the_sources_of_one_provider_cannot_take_the_uplink_with_routine_updates` in
`tests/directory/test_cache.py`, and `test_strangers_in_a_users_subnet_cannot_see_it_poll`, whose case of a first poll is
a strict expected failure.

**Cost.** All savings together add at most 118 parts a second, or 12% of a 10 Mbit/s uplink, and their table under 1 MiB. The
sum still grows with the number of an attacker's subnets, by at most one part a second for each.

**Failed attempts.** A source was given four saved parts at its first poll. One provider's sources then took 47% of the uplink instead of
under 11.5%, and a first poll still showed once strangers had filled the table. When a full table also gave up its oldest entry, the first poll
was hidden, but those sources took 40% of the uplink for as long as they went on, where 22% is allowed. Neither was kept.
