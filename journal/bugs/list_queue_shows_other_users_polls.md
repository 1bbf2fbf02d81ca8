# The queue for relay lists showed a stranger when somebody else polled

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** Found in [the fix that paces lists](sim_list_requests_take_the_uplink.md). A stranger who kept the
queue busy lost exactly one turn for each part that went to anybody else. A peer can bring a quiet seeder's poll forward
by making it choose a path, so that could help to find its guard. With hundreds of sources, the stranger also held up
every poll. And requests at 0.3% of the uplink drew 10% of it for ever, which spends a monthly quota.

**Cause.** Every answer took a turn in one exactly paced queue, and a source's use of it had no limit over time.

**Fix.** Each source has an allowance of its own for routine updates, 16 parts and one more every ten seconds, which
does not pass through the queue. Beyond 8,192 parts and one more a second, a source gets one part for each request.

Whole lists were still crowded out by a few dozen sources. The queue's turns and places now go to subnets, and all the
sources that have drawn more than 512 parts in eight hours share one turn. Sixty sources in sixty subnets use that up in
about five minutes at a 10 Mbit/s relay, and a newcomer then gets half of the queue. To keep thirty turns for good there
takes, by calculation, over 5,000 sources, and that is open.

**Test.** `test_a_routine_poll_is_answered_at_once_and_leaves_no_gap_that_a_stranger_could_see`,
`test_a_trickle_of_requests_cannot_use_up_a_monthly_quota`,
`test_a_newcomer_gets_the_whole_list_although_hundreds_of_sources_ask_for_it` and
`test_a_flood_from_dozens_of_sources_leaves_a_newcomer_half_of_the_queue` in `tests/directory/test_cache.py`. That last
test's case of a flood that has just begun from a subnet each is a strict expected failure.

**Cost.** Updates come on top of the tenth of the uplink. A crowd behind one address gets whole lists slowly from a
relay after about the fortieth. From the third, it shares a turn with any flood. The allowances take up to 1 MiB.

**Failed attempts.** Serving the newest line first was built, against a flood that has just begun. Of 61 askers in 61
subnets who each wanted 20 parts, the last then got 8 in half a second instead of none, but the one in the middle got none
instead of one. Either way the relay sent 79 parts, and one asker finished. No order can do much better: the askers look
alike, the stranger chooses when to ask, and 79 parts satisfy at most three of them.

Ordering the queue by proofs of work was worked out, and not built. A 10 Mbit/s relay sends 100 parts a second, so an attacker with *n* cores
can bid *n*/100 seconds of work for each. A list of 200 parts then costs its reader 2*n* seconds of one core. Today, sixty subnets delay it by 122 s, for the five
minutes until they count as heavy. Proofs would do better only against fewer than 61 cores, would never wear an attacker out, and would put
readers of 0.2.0, who bid nothing, behind every flood.
