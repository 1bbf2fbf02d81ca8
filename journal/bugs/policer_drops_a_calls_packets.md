# Behind a policer, seeding costs a call most of its packets

**Found by.** A developer of the line estimator, in a held-out scene.

**How it showed.** `python -m lab.lines user,policer:16,call,mbit=8,turns=1 --seeds 7` loses 70% of the call's packets.

**Cause.** A simulated turn lasts exactly 5 ms, and the call sends exactly every 10 ms. Where each of its packets follows a batch of cells, it finds the
policer's bucket empty, and takes most of the drops. The node's own loss then looks random. Real turns vary in length, so they should not stay in step,
but that has not been tried on real processes.

**Fix.** Open. The table gives the call's loss on seeds 3, 7, 8 and 9.

| variant | the call's loss, % | time / ideal |
|---|---|---|
| as built | 17, 67, 26, 0 | 0.92-1.01 |
| only 4% of loss counts as random, as exact counts would allow | 12, 55, 17, 0 | 0.93-1.03 |
| resuming at 85% after loss | 9, 38, 12, 0 | 0.96-1.07 |
| both | 9, 26, 10, 0 | 0.98-1.09 |
| as built, with a call that sends every 10.3 ms | 3, 4, 3, 4 | 1.00-1.02 |

In the same scene with a whole download (`seeder,policer:16,call,mbit=8,turns=1,seconds=50`, seeds 7 and 1), the call lost under 1%, but the policer dropped 47% and
26% of all packets. The agreed loss was often zero meanwhile. That was not traced.

**Test.** `test_a_call_survives_behind_a_policer_with_a_small_burst` in `tests/lab/test_lines.py`, with an expected failure.

**Cost.** None.

**Failed attempts.** The three middle rows.
