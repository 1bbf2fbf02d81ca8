# Routine updates for many sources took a relay's uplink

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** Found in [the fix that lets updates skip the queue](list_queue_shows_other_users_polls.md). A
stranger with an IPv6 /32 asked for a long difference from a hundred new /48s a second, and the answers came to more
than a 10 Mbit/s relay's whole uplink.

**Cause.** Each source had its own allowance outside the lists' tenth of the uplink, and nothing limited their sum.

**Fix.** A request for an update of up to 16 parts is answered with one part, from the source's own allowance alone, and a user sends one
request for each part. The answers then cost a stranger as much as they cost the relay, like pings, so no shared limit is needed.

**Test.** `test_the_sources_of_one_provider_cannot_take_the_uplink_with_routine_updates`, `test_strangers_in_a_users_subnet_cannot_see_it_poll`,
`test_a_users_first_poll_is_answered_whole_without_the_queue` and the test after it, in `tests/directory/test_cache.py`.

**Cost.** An update of two to four parts takes one more round trip, and one more cell upwards for each part. A node of 0.2.0 asks for several
parts at once, and so waits half a second and a round trip for each further one. Longer differences pass through the queue, as whole lists do.

**An earlier fix.** The sources of one subnet shared an allowance of 128 parts. Strangers there could watch it: they got 125 answers instead of 128
if the user had polled. Each source then saved up parts of its own, which did not cover its first poll.

**Failed attempts.** Under that fix, a source was given four saved parts at its first poll. One provider's sources then took 47% of the uplink instead of
under 11.5%, and a first poll still showed once strangers had filled the table. When a full table also gave up its oldest entry, the first poll
was hidden, but those sources took 40% of the uplink for as long as they went on, where 22% is allowed. Neither was kept.
