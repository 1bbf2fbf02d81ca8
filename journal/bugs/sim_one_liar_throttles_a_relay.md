# A few false delay reports throttled a relay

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

**Test.** `test_near_liars_cannot_cut_before_the_others_have_disagreed` and `test_liars_cannot_slow_an_idle_relay` in
`tests/link/test_false_reports.py`.

**Cost.** A relay follows a real fall in its line later, by up to a second, since it waits for half of its neighbours.
A relay with only one neighbour does not follow it at all, but then has nobody else to delay.

**Failed attempts.** None.
