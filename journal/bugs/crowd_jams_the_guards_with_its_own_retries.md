# A crowd jams its guards with its own retries

**Found by.** A tester of the system's limits.

**How it showed.** 320 readers of 200 kB arrived in 40 s at three guards with lines of 5 Mbit/s, which could carry it all in about a
minute. 24 were saved after 221 s, and 110 after 400 s. No machine was short of processor time. In the simulator, 21 are saved after 120 s.

**Cause.** Nothing limits a reader before its first connection. A busy guard answers only 8 refusals in 0.25 s and 25 idle pings a
second, and readers take the silence for loss. They repeat each CREATE for 8 s, send up to 24 pings a link, give the link up and dial again.
`RetryBudget` counts circuits, and not cells. At the peak the crowd sends 6,500 cells a second to lines that carry 1,470, and 35 of them are data.

**Fix.** Open. [Jams](../jams.md) compares the designs, and names the patch that ends the collapse.

**Test.** `test_a_crowd_at_guards_with_narrow_lines_is_worked_off` in `tests/promises/test_jams.py`, a strict expected failure. It wants all saved in 120 s.

**Cost.** None so far.

**Failed attempts.** They are in the same entry.
