# The first seconds of fast downloads can fill a relay's downlink

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** On relays with 50 Mbit/s in each direction, a fast download kept up to 250 ms of queue in the relays'
downlinks for its first two or three seconds. A whole crowd that started at once on symmetric lines added 320 ms (p99)
in its first 20 s at 50 Mbit/s, and 1.1 s at 10 Mbit/s.

On real processes, at ed1ce007 and caa98c39, 2,000 circuits added 270 and 313 ms while they started, and at most 36 ms
afterwards. Busy circuits' gaps reached 3.2 and 2.8 s (p99), so the first run also missed their bound of 3 s, in the
minute after the start. That is [a bug of its own](long_gaps_on_symmetric_lines.md).

Slow relays suffer on other lines too. In the simulator, with 10 Mbit/s up, 400 circuits that started at once added 380 ms
where the downlink had 20 Mbit/s. When established users started them, they added 517 ms, 145 ms with 40 Mbit/s down, and 40 ms
with 100. At 50 Mbit/s up and 100 down, 2,000 circuits of established users added 13 ms. Each figure is from one seed.

**Cause.** A relay [learns its downlink's capacity](sim_one_download_fills_a_symmetric_line.md) only by seeing it full,
and a sender hears of a queue only a round trip later. By reasoning, the same happens when a measurement expires, and
for longer on a downlink that is much slower than
`--upload`.

**Fix.** [Grants](../grants.md). A user's link starts slowly and sends what its relay grants, so a burst waits in the user's own fair queue.

**Test.** In `tests/promises/test_provoked_crowds.py`: `test_the_start_of_a_download_on_symmetric_lines`,
`test_a_crowd_that_starts_at_once_on_slow_relays` and `test_established_users_who_start_downloads_at_once_on_slow_relays`.

**Cost.** A new kind of cell, and some throughput: see [the measurements](../grants.md#what-it-costs).

**Failed attempts.** Limiting the relay in advance left a peak of 98 ms at 80% of the downlink, and 51 ms at 60%. With
lower pacing gains as well, 80% left 81 ms. A limit in advance would also slow every relay whose downlink is ample.
A fixed limit does not help a starting crowd either: 400 circuits on 10 Mbit/s lines added up to 816 ms at 80%, and 1.1 s
at 90%. A connection sends its first round trips before any relay's rate can reach it.

Cutting the burst of [admissions](sim_starting_crowd_fills_the_downlink.md) from 256 to 51, and pacing established users too, did
not help the slow relays: the 380 ms became 511, and the 145 ms became 146. Each user's first four circuits stayed exempt, and
were 160 of the 400.
