# A full crowd on symmetric lines has gaps of over three seconds

**Found by.** The project's own tests and measurements.

**How it showed.** On real processes, with 2,000 circuits and relays of 50 Mbit/s each way, the gaps between a busy
circuit's cells reached 3.2 s (p99) in one of two runs. In the simulator, at the same share for each circuit, they are 2.5
to 2.8 s at 3% loss. At 5% loss, the worst ten seconds had 3.2 to 7.1 s in each of five seeds, where ample downlinks gave 2.3 s.

**Cause.** Relays on such lines [send at 60% of their rate](sim_one_download_fills_a_symmetric_line.md), so each circuit
gets only a cell and a half a second. At 5% loss on each of four links, nearly one cell in five is lost. In the test's scene, 121 of
the 126 gaps of over 3 s spanned lost cells, most often two.

**Fix.** With [grants](../grants.md), such a relay uses 75 to 88% of its line instead of 60%, and grants every circuit at least 1.2 cells a second.

**Test.** The symmetric case of `test_the_gaps_of_a_full_crowds_busy_circuits` in `tests/promises/test_provoked_crowds.py`.

**Cost.** A new kind of cell, and some throughput: see [the measurements](../grants.md#what-it-costs).

**Failed attempts.** Four changes were each run in the test's scene with three seeds. The table gives the gaps (p99) of the
worst ten seconds, and the delay added to quiet circuits (p99). None kept the bound in all three, and all but the first
would change every download.

| change | gaps, s | added delay, ms |
|---|---|---|
| none | 3.95, 3.11, 6.40 | 38, 96, 421 |
| Relays send at 70% of the downlink | 3.00, 3.04, 5.76 | 92, 66, 50 |
| Senders drain a queue at 0.8 of their rate, not at half | 4.11, 3.00, 3.58 | 68, 35, 44 |
| Senders keep four extra cells queued, not two | 3.02, 3.11, 3.02 | 50, 58, 29 |
| Senders keep six | 6.84, 3.45, 4.10 | 435, 42, 111 |

[Further changes and combinations](an_arriving_crowd_outruns_the_downlink_limit.md) failed too. That file also traces the added delay.
