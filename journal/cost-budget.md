# A cost budget, and a short tier of tests

Peers' turns (e0c7e03a) made `peak` a third slower, and every test passed. A whole `peak` takes the simulator an hour, so what is
small enough to gate every merge, and still shows such a loss?

## The workloads

Scaling `peak` down hides the loss, because a turn's cost is fixed for each download, and a small swarm has few peers to try. Both
workloads in `lab/budget/` therefore keep each download's rate, and have fewer downloads on slower relays. `full` has a single swarm, so
that each of its 16 downloads knows as many peers as in the peak's busy ones. `overload` lasts over 300 s, because turns used to resume
only after two calm minutes. Every speed is fixed, so that seeds differ only by chance. A run takes about 90 s of processor time.

    python -m lab.budget

| commit, seeds | `full`: relayed bytes | circuits for each download | Mbit/s | `overload`: relayed bytes | circuits | kbit/s |
|---|---|---|---|---|---|---|
| 3d2f880b, before turns; 1 and 2 | 5.14, 5.28 | 104, 106 | 1.41, 1.35 | 8.82, 8.89 | 82, 93 | 27.4, 27.8 |
| e0c7e03a; 1 and 2 | 5.86, 5.88 | 122, 116 | 1.18, 1.19 | 15.2, 15.3 | 266, 269 | 18.3, 18.4 |
| 3331745e; 1 to 8 | 6.91-7.29 | 175-198 | 0.90-1.00 | 11.0-13.2 | 142-205 | 22.1-26.5 |
| the first budget, after [one queue of peers](one-queue-of-peers.md); 1 to 8 | 5.61-6.59 | 132-164 | 1.02-1.20 | 10.0-10.6 | 102-128 | 25.7-28.1 |

Against that budget, 3d2f880b passes. e0c7e03a fails on all three figures of `overload`. It passes on `full`, whose spread is wide because
each seed draws different guards to avoid.

To play an old commit, copy `lab/budget` into its checkout.

## Relays with room

Neither workload noticed when [seeders stayed near their first rate](peak-with-the-dialler.md#the-causes), because relays were always
the limit, and simulated machines never rested between turns. They now rest, and in `roomy` the seeders' lines are the limit. A run takes
under 35 s of processor time. Seeds 1 to 8 give 5.8 to 6.3 Mbit/s. With that fault put back, seeds 1 and 2 give 2.3 and 2.7.

## The limit

Any change draws the random numbers afresh, so comparing a seed with its own past would fail harmless changes. The worst of eight
seeds would be exceeded by one harmless run in nine. The limit is the recorded mean plus the range of eight seeds, and applies to the mean of two. For
normal noise that is about 3.6 standard deviations.

In version 0.2 the budget has no slack. Seeds 1 and 2 of `roomy` and `full`, and seed 1 of `overload`, gave the recorded relayed bytes exactly.

## The tiers

At 3331745e, `make test` ran 4,048 tests in 5,000 s of processor time, and the slow tests took 15,600 s more.

| option | result |
|---|---|
| Make the simulations cheaper | The profile of `tests/client` is flat. Its largest item, checking signatures, is 8%. |
| Keep every test under 1 s | 2,868 tests in 418 s, but hardly any that runs a whole network. |
| Each file's quickest tests up to 2 s, and all under 0.3 s | 2,188 tests in 177 s, from 197 of 230 files. |
| **The same, up to 4 s** | 2,506 tests in 388 s, from 215 files. |

Each process also spends 9 s or more on collecting the tests, so `make test` starts at most six. A marker in each test file would have
gone stale unseen, so the list is generated. No test was dropped: `.ci/run` runs all three tiers.
