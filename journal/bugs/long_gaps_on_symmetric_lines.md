# A full crowd on symmetric lines has gaps of over three seconds

**Found by.** The project's own tests and measurements.

**How it showed.** On real processes, with 2,000 circuits and relays of 50 Mbit/s each way, the gaps between a busy
circuit's cells reached 3.2 s (p99) in one of two runs. In the simulator, at the same share for each circuit, they are 2.5
to 2.8 s at 3% loss. At 5% loss, the worst ten seconds had 3.2 to 7.1 s in each of five seeds, where ample downlinks gave 2.3 s.

**Cause.** Relays on such lines [send at 60% of their rate](sim_one_download_fills_a_symmetric_line.md), so each circuit
gets only a cell and a half a second. By reasoning, a few lost cells in a row then make a long gap.

**Fix.** Open. Nothing was tried against the gaps themselves. A higher rate should shorten them, but [every attempt at
one](one_flood_slows_a_relay_for_minutes.md) delayed the quiet circuits.

**Test.** `test_the_gaps_of_a_full_crowds_busy_circuits` in `tests/promises/test_provoked_crowds.py`, whose symmetric
case is an expected failure.

**Cost.** None.
