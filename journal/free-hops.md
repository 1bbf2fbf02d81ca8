# Free hops

## The problem

Relays' uplinks are what runs out, yet on uneven days they were only 63-77% busy while downloads waited
([the measurements](where-the-time-goes.md)). A connection runs at the worst of five shares. Two of the five, the reader's middle and its
rendezvous point, could be any relay, and were drawn blindly. In a simulated `wide` they held back 34% of all connections,
while relays of 23-37 Mbit/s that few had chosen as guards were 12-46% used.

Relays once reported their load, and that [gave guards away](side-channels.md). So a design had to leave the best attack on a guard no
faster, surer or cheaper than [timed bursts](bugs/timed_bursts_find_a_busy_guard.md).

## What was built

Each hop gives a class of load in CREATED (`relay/load.py`). If a spare circuit's middle or last hop is more loaded than the mean of the
download's last nine draws, the download builds a rival, up to three times, and keeps the better circuit.

It is a report and not a refusal. The first circuit is then at hand if a download has no connection, or if the rival fails. No failure has to
be excused in the path-bias count or the retry budget. And a refusal against the reader's threshold would leak as much in three tries.

**The gain is small: a few points of capacity, and a few percent of the time.** The rest of this entry says why.

## The flow model

`lab/experiments/free_hops_model.patch` has the settings. Each cell is relays busy, and p50 / p95 of time ÷ ideal, as means of 10-32 seeds from 101.
Rows of one table share their seeds, unless marked. Differences under 5% at p95 are noise, and under 12% on `evening`.

### What separates a good draw from perfect placement

| 16 seeds | `wide` | `evening` | `duel-busy` |
|---|---|---|---|
| blind | 72% 1.21 / 2.37 | 84% 2.76 / 7.21 | 86% 1.76 / 2.18 |
| the best of 16 by fair rate, free (10 seeds) | 78% 1.16 / 1.93 | 88% 2.63 / 6.32 | 90% 1.69 / 2.25 |
| the best of 4 by utilisation, free | 81% 1.14 / 1.96 | 88% 2.54 / 5.81 | 90% 1.67 / 2.10 |
| the best of 16 | 81% 1.13 / 2.04 | 89% 2.62 / 6.48 | 90% 1.66 / 2.10 |
| the best of 4, read only every 30 s | 79% 1.18 / 2.07 | 83% 2.74 / 6.61 | 86% 1.71 / 2.22 |
| the best of 4, and open connections leave full hops, at 60 chunks a move | 84% 1.14 / 2.01 | 91% 2.56 / 5.95 | 94% 1.73 / 2.17 |
| the same, free, and twice as often | 85% 1.12 / 1.87 | 92% 2.33 / 5.86 | 94% 1.62 / 2.01 |
| no signal: guards and lanes weigh double at relays | 75% 1.19 / 2.22 | 84% 2.75 / 7.15 | 87% 1.78 / 2.22 |
| no signal: larger weights for small relays | 70% 1.25 / 2.55 | 75% 3.02 / 7.01 | 85% 1.79 / 2.42 |
| free hops as one pooled relay | 88% 1.05 / 1.77 | 97% 2.10 / 4.35 | 97% 1.56 / 1.84 |

- **The pooled bound cannot be reached.** It splits a connection over many small relays, moves it every second for nothing, ignores sides, and
  never loses a free hop to a death. With exact, free knowledge, choosing at the start gets about half of its points, and moving gets a quarter more.
- **Shedding buys capacity, and spends it.** A move costs as much as it gains, so it was not built.
- **The fair rate is the wrong measure,** which we had not expected. A large relay at 97% promises more than a small one at 40%, so small relays stay idle.
  A threshold at the download's own rate was worse still on `wide` (74%, and 76% at twice that rate).

### What blunting costs

These rows use redraws as built, with their cost and delay, and lanes chosen by rate. The figure is the mean ratio, which is steadier than p95.

| 24 seeds | `wide` | `evening` | `duel-busy` |
|---|---|---|---|
| blind | 75% 1.26 | 84% 2.88 | 87% 1.72 |
| exact utilisation, and then fair rate | 82% 1.19 | 87% 2.75 | 89% 1.69 |
| one exact bit: full or not | 80% 1.21 | 88% 2.74 | 89% 1.71 |
| exact utilisation, every 20 s, with noise | 78% 1.24 | 84% 2.96 | 86% 1.73 |
| square roots of rates, exact | 81% 1.21 | 87% 2.70 | 89% 1.71 |
| and own users over 10 s, with noise, in classes | 79% 1.21 | 86% 2.79 | 87% 1.73 |
| over 60 s | 78% 1.23 | 86% 2.76 | 87% 1.75 |
| over 300 s | 76% 1.25 | 85% 2.87 | 86% 1.73 |
| timing two circuits, at 20 chunks | 77% 1.24 | 85% 2.83 | 88% 1.74 |
| no redraws, but new connections reuse hops that have room | 78% 1.24 | 86% 2.76 | 88% 1.70 |

Stale utilisation herds readers onto the same relays. A count of circuits does not, because it rises as they arrive. That is why the count is the
one fresh part of the class. Reuse on top of redraws gained 3% on `wide` only, and would favour a liar more. Drawing a public seeder's rendezvous point by
plain capacity, or meeting hidden seeders on either side, changed nothing.

## Packets

The simulator ran these, one run in each cell, with redraws up to class 10. *Half `evening`* has half of the relays and readers, and 0.7 of the sizes and times. *Half `wide`* has
half of them, a quarter of the sizes, and 0.3 of the times, so it is mostly starts and ends. Each cell is relays busy, mean ratio, and p95.

| | half `evening`, seed 1 | seed 2 | half `wide`, seed 1 | seed 2 |
|---|---|---|---|---|
| blind | 77% 2.95 6.54 | 73% 2.06 3.16 | 74% 1.42 2.06 | 74% 1.65 2.87 |
| own users over 10 s, the heaviest counted as the second | 82% 2.76 5.54 | 80% 1.95 3.02 | 74% 1.43 2.10 | 74% 1.67 3.02 |
| all rates over 60 s | 72% 2.93 6.18 | 77% 1.94 2.73 | | 74% 1.65 2.87 |
| over 10 s, each user capped (ratio 5) | 79% 2.87 5.84 | | 75% 1.40 2.09 | 74% 1.66 2.92 |
| `unblunted` | | | 76% 1.36 1.96 | |
| `timed`: no signal, two circuits and 24 pings through each | | 81% 2.43 3.99 | 73% 1.48 2.28 | |
| `both`: classes over 60 s choose the hops, and pings the circuit | | 75% 2.54 5.06 | | |

`duel-busy` on seed 1 went from 89% and 1.60 / 2.02 to 91% and 1.57 / 2.04. Classes built 11-28% more circuits, and relayed bytes for each verified one
moved by 1.2% at most.

**Timing lost,** and is kept in `lab/experiments/free_hops.py`. A new circuit's first eight cells go ahead of all others, so a train must be long. Trains added up to 5% to
the relayed bytes, and 2-4 s to the first piece at p95 (14 s with `both`). They agreed with the classes only loosely (a correlation of 0.6), and cannot say which hop to change.
We did not tune it: sparing a download's first circuits would remove the delay, but the model then leaves it only 2%.

Those runs are short, so a third of `wide` also ran with no faults, and with ten long downloads that start together. Each cell is relays busy, and the MB
verified in seconds 25-55. Seed 1 had the ratio 5 and redraws up to class 10, and the others are as built.

| | seed 1 | 2 | 3 | 4 | mean |
|---|---|---|---|---|---|
| `blind` | 80% 279 | 76% 286 | 83% 259 | 79% 260 | 80% 271 |
| classes | 86% 298 | 82% 310 | 84% 252 | 85% 272 | 84% 283 |
| `unblunted` | 81% 285 | | | | |
| exact utilisation in the place of the class | 84% 302 | | | | |
| classes, and large relays keep 35% of their weight as free hops, not 10% | 77% 274 | | | | |

So classes gave 4.6 points and 4% more bytes, and lost on one seed of four. That `unblunted` came out below them shows how noisy one run is.

## The attacks

[The threat model](../docs/threat-model.md) has what remains. The figure is the chance that a true guard ranks first of 680, for the cells spent on each candidate.

| meter | result | timed bursts |
|---|---|---|
| 60 s, no cap, a busy network (fluid model) | 0.50 at 200 cells | 0.84 |
| the same, a quiet seeder made to build 480 slow connections | 0.93 at 120: a tie, and so a failure | 0.98 |
| 10 s, capped at ratio 5, quiet (fluid model) | 0.11 | 0.98 at 120 |
| the same, lightly loaded (fluid model) | 0.74 at 100 | 0.85 |
| the same, busy (packets) | 0.62 at 100 and beyond, in 40-120 s | 0.60 at 100, and 0.84-0.91 from 200, in 6-18 s |
| as built, at ratio 2: quiet; lightly loaded; busy | 0; 0.88; 0.62, at 100 and at 400, in 120 s | 0.86; 0.90; 0.60 at 100, and 1; 1; 0.91 at 400, in under 20 s |

Each figure of the last two rows is of eight networks. **The class ties with bursts at 100 cells,** and is slower. Ratio 2 was meant to add a margin, and did not.
Do not raise it, or shorten the memory, without repeating the attacks.

- **Counting the heaviest user as the second hid nobody.** A decoy user undoes it.
- **A fixed cap on each user** makes a busy seeder's full guard look idle, and that is the relay to avoid most. So the cap grows with the traffic from other relays.
- **Keeping the last hop while the middle changes** would let that hop time one guard through four middles. Redrawing both cost nothing in the model.
- **A relay that always claims room** is used 1.7 to 2 times as often, and at most four times by construction. Redrawn middles count towards the 32 of a
  collection. A short download shows its guards to 14 middles instead of 9.

## When to stop redrawing

Where nearly all relays are full, a redraw finds nothing. These are the cost budget's `full` network, on seeds 1 and 2.

| no redraws from this mean class | circuits a download | Mbit/s | relayed bytes |
|---|---|---|---|
| 6 | 93, 95 | 1.28, 1.27 | 5.30, 5.40 |
| 7 | 96, 105 | 1.42, 1.35 | 5.10, 5.17 |
| 10 | 106, 133 | 1.40, 1.24 | 5.09, 5.59 |

Without redraws that network takes about 93 circuits, and the budget allows 97.7. Seeds alone move the figure by 4 either way. We chose class 6 to stay near the
budget, although 7 may be faster, and about half of `evening`'s draws are at 6 or above. On a later build, class 6 gave 99.9 and 99.2, class 5 gave 98.6 and 97.2, class 4 gave 103.1 and 93.4,
and a single redraw 101.2 and 98.2. So thinning saves little more, and redraws have to be paid for with circuits that are built in vain elsewhere.

## What is left

Most of the idle capacity cannot be reached from the free hops. Guards and lanes carry three fifths of the cells and cannot move, and the signal that would
steer the other two fifths best is the one that shows a guard. A connection that could change its middle for a few cells, without a new handshake or a new ramp,
would gain 2-4 points in the model.
