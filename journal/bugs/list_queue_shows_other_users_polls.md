# The queue for relay lists showed a stranger when somebody else polled

**How it showed.** Found in [the fix that paces lists](sim_list_requests_take_the_uplink.md). A stranger who kept the
queue busy lost exactly one turn for each part that went to anybody else. A peer can bring a quiet seeder's poll forward
by making it choose a path, so that could help to find its guard. With hundreds of sources, the stranger also held up
every poll. And requests at 0.3% of the uplink drew 10% of it for ever, which spends a monthly quota.

**Cause.** Every answer took a turn in one exactly paced queue, and a source's use of it had no limit over time.

**Fix.** Each source has an allowance of its own for routine updates, 16 parts and one more every ten seconds, which
does not pass through the queue. Beyond 8,192 parts and one more a second, a source gets one part for each request. One
part is still open: whole lists take turns in the queue, where hundreds of sources can crowd them out. By calculation,
thirty sources are enough to slow one beyond a round of fetching at a 10 Mbit/s relay.

**Test.** `test_a_routine_poll_is_answered_at_once_and_leaves_no_gap_that_a_stranger_could_see` and
`test_a_trickle_of_requests_cannot_use_up_a_monthly_quota` in `tests/directory/test_cache.py`.
`test_a_newcomer_gets_the_whole_list_although_hundreds_of_sources_ask_for_it` is a strict expected failure.

**Cost.** Updates come on top of the tenth of the uplink. A crowd behind one address gets whole lists slowly from a
relay after about the fortieth.

**Failed attempts.** None.
