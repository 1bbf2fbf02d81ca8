# A few false delay reports throttled a relay

**Found by.** The independent review of e2e0ed49.

This covers `sim_one_liar_throttles_a_relay`, `sim_three_liars_throttle_a_relay` and
`sim_one_stranger_throttles_uplink`.

**How it showed.** One or three strangers near a relay reported a queue and heavy loss that did not exist. Twenty cells
a second cut the relay to 2% of its rate, and quiet circuits gained 25 s.

**Cause.** A neighbour could deny a queue only with a report on a cell that was sent after the queue began. A near
neighbour could always claim a queue too new for anybody else to have seen. Three accusers needed no confirmation. One
had to wait a second, but the denials in that second were only looked at when the liar reported again.

**Fix.** A relay cuts only on evidence that cannot be one party's. It never cuts on one neighbour's word. It waits a
second if the accusers are not a majority of the neighbours that have reported in the last two seconds, or if they are
so few that three other neighbours, which it then pings, could outvote them. During that wait the votes are counted at
every step, from the onset that was first claimed.

That still counted addresses as parties. Twelve addresses cut an idle relay at once, and forty a busy one, since they
were both many and a majority. Thirty could feign a full downlink. The listed relays among the neighbours therefore also
vote by themselves: there is no cut if more of them deny the queue than see it, evidence is weak unless five of them give
it, and other neighbours cannot use up the limits on their reports. Five or more [decide
alone](many_addresses_hide_or_deepen_a_queue.md). A party that runs most of the listed relays that a relay is talking to
can still cut it.

**Test.** `test_a_liar_with_many_addresses_cannot_feign_a_full_downlink` in `tests/link/test_relay_lines.py`, and
`test_a_liar_with_many_addresses_cannot_outvote_the_relays`,
`test_near_liars_cannot_cut_before_the_others_have_disagreed` and `test_liars_cannot_slow_an_idle_relay` in
`tests/link/test_false_reports.py`.

**Cost.** A relay follows a real fall in its line later, by up to a second, since it waits for half of its neighbours.
A relay with only one neighbour does not follow it at all, but then has nobody else to delay.

**Failed attempts.** None.
