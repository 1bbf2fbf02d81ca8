# A quiet circuit's priority was credit that others could outbid or spend

**Found by.** The independent review of e2e0ed49.

This covers `sim_one_users_bursts_delay_quiet_circuits`, `sim_lost_lines_delay_quiet_circuits`,
`sim_short_pause_delays_later_cells`, `sim_credit_ration_stalls_new_circuits`,
`sim_quiet_circuit_delayed_by_a_crowd_arriving_at_30_a_second` and `sim_quiet_circuit_stalls_while_downloads_arrive`.

**How it showed.** Quiet circuits gained 459 ms beside one user's bursts on a hundred idle circuits, 76 ms when a
quarter of the users vanished, and 132 ms after a short pause of every process. They gained up to 1.5 s while downloads
arrived at a slow relay, and new ones gained 245 ms when a stranger opened 60 circuits a second. One was once 781 ms
late after every seeder had paused for 2 s. 92915a7b had changed the workload of the test that showed the arrivals.

**Cause.** A quiet circuit went first only because it had more credit in the fair queue. Idle circuits had more still.
Credit came back with virtual time, which stands still while others spend theirs, and it depended on the estimated fair
rate. New circuits got it from a ration that anybody could use up. The pause was also [taken for a
queue](sim_one_liar_throttles_a_relay.md).

**Fix.** A quiet circuit's cells go ahead of the fair queue and of handshakes, and whether it is quiet depends only on
when its own cells arrived, in both directions. The ration is gone, and every flow queue starts with the least credit.
Circuits that only look quiet get at most half of a full uplink ahead of the others, and at a user's guard only four of
that user's cells wait in the first ranks. Only data has priority. [The entry on the
queue](../queue.md#strict-priority-for-quiet-circuits) has the details.

**Test.** `tests/link/test_quiet.py`, and the first three scenes of `tests/promises/test_provoked_crowds.py`. The
earlier workload is back in `tests/link/test_uplink.py`, as
`test_a_quiet_flow_queue_goes_ahead_of_a_crowd_that_is_still_arriving_at_a_slow_relay`.

**Cost.** The simulated crowd's goodput changed by between -5% and +3%. Each relayed cell costs an exponential more, and
each circuit about 400 bytes. A circuit that sends four cells at once, or over three a second, has only its credit for
the next ten seconds. Neither formats nor the protocol changed.

**Failed attempts.** Each of these failed one of the scenes, or another test.

- Serving the quietest circuit first, with no floor, let idle circuits' bursts overtake for their whole length (670 ms).
- Adding the arrival time to the rank, against starvation, made a full class first in, first out (2,013 ms).
- Ranking a user's cells back for each one that waited, in any rank, let a few starved cells hold up the rest.
- Charging the second cell of a pair as a burst made a keepalive end a circuit's priority (66 ms).
- Ranking CREATE cells like data put every new download's handshakes ahead of two pings a second (61 ms).
- Ranking them last, but still ahead of the fair queue, made overloaded relays refuse fifteen times as many circuits and
  send 60% more, which `tests/swarm/download/test_overload.py` caught.
