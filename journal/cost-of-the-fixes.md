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

## The busiest hour

`peak` ran alone on the same kind of machine, in turn at e2e0ed49 and at 373fba53, with the same command and seeds.

| figure | e2e0ed49 | 373fba53 |
|---|---|---|
| time ÷ ideal, median | 1.56, 1.48, 1.55 | 1.96, 1.98, 2.38 |
| time ÷ ideal, 95th percentile | 2.21, 1.98, 2.47 | 2.73, 2.61, 3.64 |
| median download, in seconds | 180, 181, 187 | 237, 262, 301 |
| longest stall, in seconds | 32, 25, 31 | 22, 24, 28 |
| relayed bytes for each verified byte | 5.72, 5.87, 5.85 | 6.33, 6.37, 6.51 |
| relays' processor seconds for each GB | 354, 335, 330 | 436, 446, 586 |
| largest client, in MiB | 142, 132, 138 | 132, 114, 114 |
| processor time that the host withheld, in seconds | 436, 63, 244 | 10, 206, 1,081 |

No run had a violation. **When the relays are full, the fixes are expensive:** the median download took 31%, 45% and 61%
longer, and relays sent 8-11% more for each byte. The host disturbed the third run of 373fba53 most. Nothing was tuned to win that back.

## With nearly all the fixes

The same comparison was repeated at b4449f90, with the same commands, seeds and kind of machine. No run had a violation.

| workload | figure | e2e0ed49 | b4449f90 |
|---|---|---|---|
| `single-hidden` | time ÷ ideal | 1.07, 1.07, 1.07 | 1.08, 1.07, 1.08 |
| `storm` | median download, in seconds | 157, 180, 184 | 176, 178, 179 |
| | 95th percentile, in seconds | 209, 226, 235 | 214, 206, 244 |
| | longest stall, in seconds | 14.0, 9.9, 13.2 | 18.5, 9.8, 8.2 |
| | relays' processor seconds for each GB | 328, 341, 348 | 426, 438, 442 |
| | largest client, in MiB | 111, 112, 113 | 113, 116, 113 |
| `peak` | time ÷ ideal, median | 1.53, 1.45, 1.50 | 1.98, 1.97, 2.03 |
| | time ÷ ideal, 95th percentile | 2.12, 2.00, 2.30 | 2.71, 2.61, 2.82 |
| | median download, in seconds | 181, 185, 185 | 247, 266, 242 |
| | longest stall, in seconds | 39, 28, 34 | 25, 23, 26 |
| | relayed bytes for each verified byte | 5.74, 5.82, 5.86 | 6.31, 6.42, 6.45 |
| | relays' processor seconds for each GB | 330, 309, 308 | 454, 460, 439 |
| | largest client, in MiB | 141, 131, 134 | 120, 129, 114 |

A lone download, and downloads under faults, take about as long as before. **At the busiest hour the median download takes
31-43% longer,** and relays use 38-49% more processor time for each byte, or 27-30% more in `storm`. The extra processor time has
not been traced to particular fixes. The commits after b4449f90 were not timed on these workloads.

## Other workloads

At ea7c35d4, seed 1 of `smoke`, `mangled`, `worst-links`, `overload` and `rekeyed` had no violation and no unfinished download.
They ran on seven cores of an overloaded machine, so their times are not measurements.
Nor had `ten-gigabytes` at cd019851 (1.14 times the ideal, with 121 MiB), or `home-relays` and `swarm` at 3e3a45b8, on the same kind of machine.
