# Gaps of crawling connections

After the priority rule and the dialler changed, `test_the_gaps_of_a_full_crowds_busy_circuits` missed its 3 s at 5/20 Mbit/s,
and so did two other seeds of its scene. Most long gaps span several lost cells, after which the connection has nothing
queued at the relay when its turn comes.

Each figure is the worst p99 of the scene's ten-second windows, in the simulator. The test has seed 1.

| below 4 cells a second: extra queued cells; drain gain | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| 2; 0.5, like any connection | 3.03 or more | 3.29 | 3.03 |
| 4; 0.5 | 3.18 | 2.69 | 2.94 |
| the same, below 8 cells a second | 3.27 | | |
| 4; 0.75 | 2.48 | 3.17 | 2.88 |
| the same, only from 1 cell a second; from 0.75 (some runs unfinished) | 3.05; 3.07 | 2.77; 3.45 | 3.59; 3.59 |
| **the same, only while the round trip is under 8 s** | 2.82 | **3.13** | 2.78 |
| 4; 0.9 | 3.92 | 3.43 | 3.16 |
| 8; 0.75 | 3.33 | 2.91 | 3.17 |

Without the limit on the round trip, a path of half a cell a second dropped 6% of its cells, where 5% are allowed. The chosen row
has a mean of 2.91 s against 3.12. **It was chosen among eight on these same seeds, and still misses the bound on one of
them,** so the test's pass is partly luck. The scene loses 5% on every link, and its bound has no real margin.

## The cause was waste

That was the wrong place to look. At two cells a second, loss alone would put the 99th percentile near 1.5 s. But the fullest relay sent
486 cells a second, and the downloads received only 257. They sent 96 acknowledgements a second, half of them urgent pairs, and each
trial of another seeder replaced a working connection with one that began at thirty times its share.

| seed 2 | worst p99, s | cells received a second |
|---|---|---|
| before the dialler | 2.08 | 280 |
| the chosen row above | 3.13 | 257 |
| without hurried parcels | 2.40 | 276 |
| without trials | 2.09 | 305 |
| without either | 1.63 | 334 |
| [a new priority rule](queue.md#noise-and-surplus), and no HURRY below four cells a second | 2.47, and 2.46 on seed 1 | 249 |
| the same, without the extra queued cells | 2.96 | 246 |
| **with them, and rarer trials the more peers serve a download with `--circuits`** | 1.82, and 1.72 on seed 1 | 305 |

Such a download's first trials now come after about two minutes, which is when the scene ends. They then come at a quarter of the
former greatest rate, so the sixth row should bound their effect.

Delaying acknowledgements while a confirmation is overdue gained nothing here (311 cells a second for 308), and was left out.
