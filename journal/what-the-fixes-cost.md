# What the fixes since 0.2.0 cost

Release 0.2.0 is a58953ad. Against it, by the medians of the runs in turn below:

- **`overload` takes 17% longer, and its relays use 25% more processor time for each byte.** The loss came with [grants](grants.md), in
  a7fda64a, which leave slow relays partly idle. They buy [the shorter delays](#the-third-promise) of quiet circuits. One run of 0.2.0 was as
  slow as the new code, and we do not know why. Two others had a stall of about five minutes, which the new code's did not.
- `peak` takes 2% longer, which is within the spread. **Its first pieces come 21% later, and its relays use 12% more processor time.** Neither was
  traced to a commit.
- A lone download is as fast as before. **Its first piece comes 10% later,** which began at or before 04f8186f.

Real, compiled processes ran on seed 1, without a warm-up, on fresh AMD EPYC virtual machines of 32 cores:

    yardstick/judge.py run yardstick/workloads/NAME.json --seed 1 --command "$PWD/.venv/bin/lanternfish"
    yardstick/judge.py crowd --seed 1 --command "$PWD/.venv/bin/lanternfish"
    yardstick/symmetric.py SCENE --seed 1 --command "$PWD/.venv/bin/lanternfish"

## Both releases in turn

`peak` had 22 cores, and `overload` the other ten beside it. `single-hidden` ran three at once, on eight cores each. The first half of each
cell's new runs is from 06dae33d, and the second from 8d15f735. No run had a violation. The processors waited for their host for 7, 92, 14 and
28 s in the long runs of 0.2.0, and for 46, 374, 43 and 407 s in the new ones, which may count against those.

| workload | figure | 0.2.0 | new |
|---|---|---|---|
| `overload` | time ÷ ideal, p50 | 1.80, 2.28, 1.79, 1.89 | 2.30, 2.08, 2.21, 2.09 |
| | p95 | 2.66, 3.42, 2.74, 3.00 | 3.40, 3.29, 3.31, 3.17 |
| | first piece, p95, s | 378, 492, 381, 434 | 487, 463, 466, 460 |
| | longest stall, s | 274, 29, 322, 24 | 35, 33, 29, 35 |
| | relays busy | 0.87, 0.73, 0.86, 0.80 | 0.72, 0.76, 0.74, 0.77 |
| | relays' processor, s per GB | 950, 1,194, 993, 1,042 | 1,283, 1,218, 1,256, 1,279 |
| `peak` | time ÷ ideal, p50 | 1.53, 1.61, 1.59, 1.64 | 1.60, 1.66, 1.60, 1.65 |
| | p95 | 2.14, 2.18, 2.10, 2.15 | 2.17, 2.33, 2.14, 2.22 |
| | first piece, p95, s | 8.2, 8.7, 8.1, 8.2 | 9.9, 14.1, 9.1, 9.9 |
| | relays' processor, s per GB | 280, 288, 281, 278 | 323, 298, 306, 320 |
| `single-hidden` | time ÷ ideal | 1.06, 1.07, 1.06, 1.07, 1.07, 1.08 | 1.07, 1.07, 1.08, 1.08, 1.08, 1.08 |
| | first piece, s | 5.2, 5.3, 5.2, 5.4, 5.1, 5.3 | 5.3, 5.6, 5.7, 5.9, 6.1, 5.8 |

Before those, three runs of `overload` at once, on ten cores each, gave 1.93 at the median and 2.94 at the 95th percentile for 0.2.0, and
2.33 and 3.48, and 2.22 and 3.37, for 1b7466b0.

## Tracing the losses

Runs went side by side, each pinned to its own cores. To fit the time, `peak` and `overload` ran from copies whose deadline was
shorter than the usual 900 s. Lateness was 0 in every run. The only violations were two misses of those shorter deadlines.

| sitting | side by side, with cores | deadline, s | seconds that the processors waited for their host |
|---|---|---|---|
| A | `single-hidden` (4); `one` (4); `at-once` and then `arriving` (24); two commits in turn, three times | | at most 2 |
| B | `peak` (22) and `overload` (10); two commits in turn, once | 780 | 427 for a58953ad, 98 for 8de34892 |
| C | three crowds (10-11 each) | | 130 |
| D | four of `overload` (8 each) | 660 | 31 |
| E | four of `overload` (8 each) | 700 | 319 |
| F | `peak` (18) and two of `overload` (7 each) | 670 | 159 |
| G | `arriving` alone, three times | | 2 |

### Full relays

Each row is one run, and the commits are in their order. Processor time is in seconds for each verified GB.

| `overload` | sitting | time ÷ ideal, p50 | p95 | first piece, p95, s | longest stall, s | relays busy | relayed bytes for each verified | relays' processor time | users' |
|---|---|---|---|---|---|---|---|---|---|
| a58953ad | B | 2.00 | 2.99 | 426 | 37 | 0.81 | 8.68 | 1,210 | 2,631 |
| a58953ad | E | 2.06 | 3.06 | 439 | 32 | 0.82 | 8.84 | 1,286 | 2,758 |
| 9447e61a, just before grants | D | 1.92 | 2.97 | 422 | 34 | 0.82 | 8.60 | 1,170 | 2,507 |
| **a7fda64a, grants** | D | 2.48 | 3.56 | 515 | 44 | 0.70 | 8.92 | 1,395 | 3,098 |
| 2316fcfe, the parent of the next | F | 2.43 | 3.73 | 539 | 44 | 0.68 | 8.89 | 1,373 | 3,141 |
| **ec95e3d7, TCP on a trickle** | F | 3.03 | 4.31 | 621 | 341 | 0.62 | 9.53 | 2,504 | 5,435 |
| 5a598057, the parent of the next | E | 2.83 | 3.97 | 579 | 91 | 0.66 | 9.38 | 2,471 | 5,102 |
| **cc705eff, the limit on middles** | E | 3.99 | none | none | 410 | 0.59 | 12.06 | 3,875 | 9,118 |
| 04f8186f | D | 2.71 | 3.78 | 557 | 60 | 0.70 | 9.40 | 2,499 | 4,845 |
| 8de34892 | B | 2.35 | 3.47 | 487 | 39 | 0.73 | 9.08 | 2,150 | 4,152 |
| fdc2c888 | D | 2.90 | 4.19 | 592 | 289 | 0.65 | 9.62 | 2,592 | 5,342 |
| a5dbc6d9 | E | 2.91 | 3.95 | 567 | 333 | 0.69 | 9.80 | 2,806 | 5,788 |

**Two runs failed.** On ec95e3d7, 4 of 200 downloads were unsaved after 670 s, and on cc705eff, 60 after 700 s. No later commit was
as slow as cc705eff. Either one of them won that back, or the run was an outlier.

With grants, the slow relays stand idle for longer. Nothing throttles UDP in this workload, yet ec95e3d7 sent 160 of 200 starved users
to TCP, and [was undone](bugs/throttled_udp_never_turns_to_tcp.md). The commits from ec95e3d7 on vary widely, and the best
of those runs had the most cores.

| `peak` | sitting | time ÷ ideal, p50 | p95 | first piece, p95, s | longest stall, s | relays busy | relayed bytes for each verified | relays' processor time | users' |
|---|---|---|---|---|---|---|---|---|---|
| a58953ad | B | 1.65 | 2.26 | 8.7 | 16 | 0.85 | 5.66 | 294 | 313 |
| 8de34892 | B | 1.62 | 2.05 | 8.3 | 12 | 0.85 | 5.65 | 301 | 306 |
| a5dbc6d9 | F | 1.74 | 2.38 | 10.1 | 14 | 0.80 | 5.71 | 332 | 339 |

The host disturbed the run of a58953ad most, which may flatter the others. The run of a5dbc6d9 had four cores fewer.

### One download

| `single-hidden`, sitting A | a58953ad | 04f8186f |
|---|---|---|
| time ÷ ideal | 1.066, 1.067, 1.068 | 1.072, 1.060, 1.089 |
| seconds to the first piece | 4.86, 4.95, 4.96 | **5.35, 5.06, 5.37** |
| relayed bytes for each verified byte | 6.39, 6.54, 6.38 | 6.57, 6.34, 6.55 |
| relays' processor seconds for each GB | 350, 341, 348 | 350, 358, 342 |
| largest relay, MiB | 44.0, 44.0, 44.4 | **46.7, 46.6, 46.6** |

Neither the later first piece nor the memory has been traced to a commit.

### The third promise

These are the milliseconds added to a quiet circuit at the 99th percentile, from sittings A and G. Bold figures exceed the bound of 50.

| scene, with Mbit/s up/down | figure | a58953ad | 04f8186f | a5dbc6d9 |
|---|---|---|---|---|
| `one`, 50/50 | added ms | **504, 457, 506** | 29, **53**, 42 | |
| | MB verified in 30 s | 62.4, 63.7, 65.5 | 91.8, 89.1, 90.4 | |
| `at-once`, 10/20 | added ms | **214, 236, 324** | 38, 35, 28 | |
| | MB verified in 30 s | 4.5, 5.0, 4.7 | 2.9, 1.6, 1.3 | |
| `arriving`, 50/50 | added ms | **505, 543, 511** | **365, 270, 92** | **188, 265, 302** |
| | MB verified in 30 s | 7.9, 1.6, 1.6 | 19.9, 29.4, 22.5 | 17.6, 24.1, 20.2 |

In `at-once`, the crowd verifies a third as much in its first 30 s. That has not been traced either.

| `judge.py crowd`, sitting C | 8de34892 |
|---|---|
| added ms while the crowd starts | **61**, 42, 42 |
| added ms in the worst later phase | 27, 25, 27 |
| total Mbit/s | 36.0, 35.9, 35.0 |
| Jain's fairness index | 1.00, 1.00, 1.00 |

The crowd did not run on a58953ad here. [Its published runs](figures-of-0.2.md) added 24-27 ms in their worst phase. The host
disturbed sitting C, and the bound assumes that relays do not pause, so the 61 ms needs a repeat on a quiet machine.
