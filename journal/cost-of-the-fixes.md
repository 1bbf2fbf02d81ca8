# The cost of the fixes

Each file in [the record of bugs](bugs/README.md) says what its own fix cost. This entry measures their sum.

e2e0ed49, before the fixes, and fb9b68ba, which has most of them, ran in turn on an otherwise idle machine with 32 cores.
The two workloads ran at the same time, and the load average at the end of a run was at most 12. Seeds were 1, 2 and 3:

    yardstick/judge.py run yardstick/workloads/NAME.json --seed N --command .venv/bin/lanternfish

| workload | figure | e2e0ed49 | fb9b68ba |
|---|---|---|---|
| `single-hidden` | time ÷ ideal | 1.07, 1.07, 1.07 | 1.07, 1.07, 1.06 |
| | relays' processor seconds for each GB | 490, 461, 533 | 518, 484, 475 |
| `storm` | median download, in seconds | 165, 168, 179 | 182, 172, 193 |
| | 95th percentile, in seconds | 210, 214, 225 | 246, 209, 232 |
| | longest stall, in seconds | 7.9, 5.4, 7.7 | 10.3, 5.6, 9.3 |
| | relays' processor seconds for each GB | 359, 342, 375 | 383, 386, 379 |
| | largest client, in MiB | 125, 119, 118 | 110, 114, 108 |

No run had a violation. One download alone is as fast as before. Under faults, the median download took 2-10% longer, and
was slower on every seed. Relays used 1-13% more processor time there. Nothing was tuned to win that back.
