# A relay that was cut off went on saying that it was listed

**Found by.** An independent tester of the operator's tools.

**How it showed.** A firewall began to drop a relay's UDP, and the directories delisted it. Forty list periods later, `status`, `monitor` and the
metrics still said that it was listed and that the directories answered. It had printed nothing.

**Cause.** The relay trusted its own copy of the list, and the directories' last rulings, however old they were.

**Fix.** When every directory has been silent for eight probe intervals, a relay that was ready says that no directory answers,
and says `ready` again once a majority probe it. It reports `listed: false` if it has heard from nobody else either. It goes on forwarding in any
case.

**Test.** `test_a_relay_that_is_cut_off_says_so_and_is_ready_again_only_once_it_is_listed` and
`test_a_relay_that_users_still_reach_stays_listed_while_every_authority_is_down`.

**Cost.** While every directory is down, relays say that none answers. One that nobody uses then reports
that it is not listed, because it cannot tell that from being cut off.

**Failed attempts.** At first the silence also restarted the backoff of requests. A relay that was cut off for 30 s then returned after 14 s,
where a test allows 12. Each ruling also expired by itself, so that one lost request hid a directory's reason for a refusal.
