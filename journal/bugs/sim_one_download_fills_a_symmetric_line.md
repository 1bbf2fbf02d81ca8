# One download queued in the downlink of a relay on a symmetric line

**Found by.** The independent review of e2e0ed49.

**How it showed.** On relays with 50 Mbit/s in each direction, one ordinary download added 401 ms to quiet circuits.

**Cause.** Senders probe for more bandwidth in bursts, and keep 0.2 s of cells at the bottleneck. With a downlink only
2% faster than the shaper, those cells waited in the downlink, first in, first out. Relays ignored the delay of arriving
cells.

**Fix.** When at least three neighbours, and over three quarters of all, see a standing queue on the way in while the
relay's uplink is busy, the arrival rate is the downlink's capacity. For [up to five minutes](one_flood_slows_a_relay_for_minutes.md) the relay sends at most
60% of that, so bursts pass the downlink and wait in the fair queue. The downlink is never taken to be slower than the
uplink, so no measurement costs more than 40%. The download now adds 2 to 6 ms (three seeds), once [its
start](bursts_fill_a_relays_downlink.md) is over.

**Test.** `test_one_download_on_symmetric_lines` in `tests/promises/test_provoked_crowds.py`.
`tests/link/test_relay_lines.py` also checks that floods, two liars and pauses do not slow a relay.

**Cost.** A relay on a symmetric line sends 30 of its 50 Mbit/s while downloads keep filling its downlink. The download
fell from 3,500-3,900 to 2,700 cells a second. A downlink of at least 1.7 times the uplink costs nothing. A flood that
fills a busy relay's line with packets that never reach the relay can cause the same limit.

**Failed attempts.** Sending at 80% of the downlink passed one run by luck, and 75% left 143 ms: connections that had
been short of requests resumed together at 1.4 times the relay's rate. Lower pacing gains at the senders (1.25 and 1.5)
did not remove the queue at the start, would slow every download, and would not bind older seeders. [Pacing
admission](sim_starting_crowd_fills_the_downlink.md) helps with a crowd, but not with one download.
