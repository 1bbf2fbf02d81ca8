# Pooling

## The problem

After [redraws](free-hops.md) and [the choice among guards and lanes](pinned-hops.md), relays were still only 75-77% busy on uneven days. Both of those move circuits.
We had never changed the *rates* of the circuits that there are. Relays shared equally among them, so a connection through three full relays got as much as one through
one, and took three times as much from others. And on a twentieth of the target, 450 of 500 equal downloads ended together at the very end, because each had the least
number of connections, which is two, and so nobody could go first.

**The decision:** a connection may give way at its relays, down to a quarter of the weight. A download does that on its dearer paths, and on all of them while the size rule
gives it less than two connections' worth. That rule also rises slowly with age. The model gains 2-5% of the time, and real processes have shown two points of capacity. Weights that could also *rise* gained about twice as much, and failed the attack test.

## The bound

    git checkout 12384000 -- lab/experiments/flow_model && git apply lab/experiments/pooling_model.patch
    python -m lab.experiments.flow_model --workloads wide,evening today "proportional=1 sharp=2"

The patch first gives the model the classes, redraws and limit on middles that were built. It then agrees with the judge on `wide` (78% against 77%), but is still eight points
too hopeful on `evening`. Its bound gives every link an exact price, and lets each download spread its weight over the paths that it really holds.
Cells are relays busy, and the mean, p50 and p95 of time ÷ ideal. They are means of 36 seeds from 201, which no search saw, and of 9 for `peak` and `day`, and 3 for the twentieth.
Differences under 2% in the mean are noise, and under 5% at p95.

| | `wide` | `evening` | `duel-busy` | `peak` | `day` | a twentieth |
|---|---|---|---|---|---|---|
| before | 78% 1.23 1.16 2.09 | 83% 2.64 2.39 5.15 | 89% 1.62 1.60 2.07 | 91% 1.35 1.35 1.93 | 83% 2.47 2.28 4.39 | 91% 1.53 1.58 2.11 |
| only age | 78% 1.25 1.16 2.16 | 82% 2.64 2.38 5.11 | 89% 1.62 1.61 2.07 | 91% 1.35 1.39 1.96 | 84% 2.47 2.28 4.26 | 92% 1.45 1.50 2.08 |
| only a claim below the number of connections | 78% 1.23 1.15 2.09 | 82% 2.61 2.35 5.10 | 89% 1.57 1.53 2.06 | 91% 1.26 1.20 1.86 | 84% 2.45 2.27 4.27 | 91% 1.42 1.51 2.08 |
| only prices | 81% 1.22 1.14 2.01 | 85% 2.61 2.36 5.04 | 89% 1.66 1.64 2.11 | 92% 1.35 1.40 1.89 | 85% 2.42 2.25 4.18 | 93% 1.60 1.68 2.03 |
| **all three, as built** | 80% 1.20 1.12 2.08 | 84% 2.55 2.32 4.86 | 89% 1.60 1.57 2.05 | 91% 1.29 1.32 1.90 | 84% 2.37 2.13 4.23 | 93% 1.46 1.53 2.00 |
| weights from a quarter to four, without age | 79% 1.17 1.09 2.01 | 83% 2.48 2.21 4.86 | 89% 1.49 1.45 1.96 | 92% 1.20 1.16 1.78 | 83% 2.30 2.02 4.14 | 92% 1.38 1.44 2.00 |
| the bound on those paths | 88% 1.13 1.07 1.89 | 93% 2.46 2.31 4.30 | 95% 1.49 1.49 2.05 | 95% 1.30 1.24 1.96 | 92% 2.22 2.10 3.61 | 97% 1.41 1.52 1.98 |
| all relays as one | 94% 1.02 0.96 1.61 | 97% 1.71 1.69 2.43 | 97% 1.47 1.43 1.81 | 97% 1.28 1.27 1.78 | 97% 1.94 1.88 2.98 | 97% 1.48 1.48 1.93 |

So the paths that downloads already hold could keep relays 88-97% busy. But that takes only a sixth off `evening`'s p95, since its slowest readers wait for their seeders' lanes.
Prices raise relays' use and lower p95. The claim and the age lower the median. The row as built has these settings:

    open_cost=45 doubling=2 open_s=3 growth=.4 prices=3 price_hops=14 sharp=4 paid=32 lag=1 own_noise=.25 weight_step=1.414
    most_weight=1 least_weight=.25 floor_rate=10 raw=1 prepay=100 young=1 free_count=1 start_mean=1 most_total=48
    least_total=.1 claim_s=1 age_exponent=.2 min_age_s=60

## Other mechanisms, in the model

Cells are relays busy, the mean ratio and p95, on 12-21 seeds from 101. The first five rows have unlimited weights, and no other change.

| | `wide` | `evening` | `duel-busy` |
|---|---|---|---|
| before | 78% 1.25 2.02 | 83% 2.64 5.41 | 88% 1.62 2.10 |
| no signal: weights follow each connection's own rate, much as in OLIA | 79% 1.23 1.98 | 84% 2.56 5.07 | 88% 1.63 2.13 |
| the sum of the exact fair rates' inverses at full relays | 83% 1.18 1.85 | 87% 2.37 4.29 | 93% 1.57 2.02 |
| the same sum, from fresh classes | 80% 1.22 1.97 | 84% 2.51 4.74 | 89% 1.63 2.11 |
| from the classes that CREATED gave (18 seeds) | 79% 1.26 2.12 | 83% 2.54 4.60 | 88% 1.63 2.08 |
| no weights: the dearest connection is replaced, and not the slowest | 79% 1.24 1.98 | 83% 2.63 5.24 | 89% 1.62 2.11 |
| a relay weighs a circuit by its own class against its neighbours' | 81% 1.22 1.94 | 86% 2.68 5.41 | 90% 1.59 2.15 |
| guards and lanes weigh four times as much as free hops | 82% 1.21 1.98 | 84% 2.64 5.27 | 90% 1.65 2.16 |
| redraws at any class | 78% 1.24 1.99 | 84% 2.57 4.93 | 89% 1.63 2.11 |
| and by exact utilisation | 80% 1.22 1.97 | 86% 2.52 4.90 | 91% 1.61 2.11 |

- **Coupling by one's own rates does next to nothing,** which was our first hope. Under fair queueing a rate shows only the worst relay, and the gain is in the *sum*.
- **More weight for pinned hops** buys capacity but no time, and took `peak` from 1.36 / 1.98 to 1.46 / 2.10.
- **Redraws at any class** cost half as many circuits again. They gain 2-3% of the mean on `evening`, and nothing on `day` and the twentieth. So the stop at class 6, and the blunting, explain
  at most three points of what the first rough cures had gained.
- **Long downloads.** No limit on middles, choosing known middles by class, and replacing a connection every 3 s each gave under one point. Reusing hops that have room gave two points on `wide` and `evening`, and no time on the latter.
  With a fifth of the twentieth's relays coming back under new keys, the limit on middles costs 1.4 points. Refunding a dead middle regains 0.8, reuse 1.1, and meeting hidden seeders on either side 0.4.
  A refund shows a guard to more relays, and reuse favours a liar, so neither was built.
- **Steeper orders** lose elsewhere. A claim that rises with the fraction done cost 4-8 points on `evening` and `day`. An exponent of 0.35 for age, and not 0.2, gained 1% at the twentieth's median, and cost 18% at p95 in a lasting peak.
  [We had deleted ageing](who-goes-first.md), since it helps no workload that lasts minutes. It helps where equal downloads last a quarter of an hour.

## How a weight travels

The top four bits of each layer's counter became a note, so a weight costs no byte and no cell. It is part of the nonce, and a relay cannot change it for a later hop. A field in the link's header would have
let any two relays on a path signal to each other. A limit at the receiver needs no help from relays, but leaves capacity idle whenever its guess is low. A weight does nothing at a relay that has room.

Grants do not heed weights, so they have no effect at a relay whose downlink is the limit.

## The weights that could rise

`lab/experiments/raised_weights.patch` applies to b8ed7450. The usual connection gave way to a quarter, so that a cheap or urgent one could have four times as much. These are simulations of it, at three stages.
Cells are the mean ratio and p95. A fault that picks the busiest relays picks others in each build, so the runs of `small-evening` are hardly pairs.

| | `small-evening`, seed 1 | 2 | 3 | `small-wide`, 1 | 2 | `small-peak`, 1 | `small-day`, 1 | 2 |
|---|---|---|---|---|---|---|---|---|
| before | 3.32 4.87 | 2.88 6.19 | 3.43 5.10 | 3.16 5.63 | 2.72 4.17 | 1.46 1.73 | 3.17 4.78 | 3.77 4.25 |
| full weight for the first 64 cells | 2.73 5.06 | 2.91 7.53 | | 2.87 3.95 | 2.59 4.97 | 1.44 1.84 | | |
| the same, with prices alone | | 3.21 6.22 | | | | | | |
| the usual weight from the start, and 16 connections | 2.87 5.25 | 2.85 7.03 | 2.86 5.11 | 2.78 4.66 | 2.46 4.85 | 1.39 1.79 | 3.10 5.28 | |
| and no least claim | 3.04 6.70 | 2.92 7.21 | | | | | 2.99 4.77 | 3.66 5.17 |

The mean fell by about 8%, as the model had said, but **p95 rose by 5% or more, where the model had it fall.** The largest downloads shrank to two connections while they waited, and took 20 s to grow again.
A start at four times the later weight also doubled the cells that relays dropped as stale.

## The attacks

Somebody else attacked both designs, with [timed bursts](attacks-on-load.md) against a hidden seeder on eight busy networks. The figure is the chance that a guard ranks first of 680. Differences under 0.13 are ties.

| cells for each candidate | 15 | 25 | 50 | 100 | 200 |
|---|---|---|---|---|---|
| before | 0 | 0.35 | 0.39 | 0.61 | 0.88 |
| *weights that could rise* | | | | | |
| plain bursts, while all others give way to a quarter | 0 | 0.38 | **0.78** | **0.89** | 1 |
| bursts of 3-12 cells at a sixteenth, on circuits that paid their toll earlier | **0.76** | **0.81** | **0.88** | **0.88** | 0.88 |
| *as built* | | | | | |
| plain bursts, while all others have a weight of 0.75 | 0 | 0.38 | 0.50 | 0.54 | 0.75 |
| the same light bursts, charged the new toll by calculation | 0 | 0 | 0.04 | 0.50 | 0.75 |

We had foreseen the light bursts, and thought that a toll of 64 cells for each circuit would do. But circuits can be kept, so the toll must be paid for each reading. We had not foreseen the other:
**whatever honest users give up, an attacker who does not gains.** Other users' traffic is what hides a guard, so their mean weight must stay near the most that an attacker can have. In the model it is 0.8-0.85.
A seeder also copied its reader's note at once, so one cell could mark a circuit for a hostile hop of the lane. It now follows by one step a second, which is no better a signal than switching the transfer.
Light bursts were later simulated against the relay as built, with all others at 0.75. They gave 0.20, 0.74 and 1 at 50, 100 and 200 cells, where plain bursts gave 0.66, 0.75 and 0.88. **That is a tie with no margin,**
which a higher toll should widen. Attacks on a reader were not repeated. Its weights never exceed those that it had before.

## With real processes

The judge ran the change in turn with its parent, on 11 cores each. The workload was a third of `peak`: 16 relays, no faults, and 40 downloads of 50 MB that start within 45 s. No run had a violation.

| before, and then with it | seed 7313 | 7314 | 7315 |
|---|---|---|---|
| relays busy | 92.4%, 95.3% | 92.8%, 94.2% | 91.7%, 94.6% |
| time ÷ ideal, p50 | 1.63, 1.51 | 1.52, **1.71** | 1.54, 1.57 |
| p95 | 1.95, 1.93 | 1.99, 1.97 | 1.98, 1.97 |
| relayed bytes for each verified one | 6.01, 6.06 | 6.07, 6.04 | 6.12, 6.14 |

**Relays were 2.4 points busier, and p95 was 1% lower. The median did not gain,** where the model had it 4% lower. Relays spent 3-5% more processor time on each gigabyte. `wide`, `evening`, `duel-busy` and the whole `peak` were not judged with it.
One pair each, on a busy machine and with deference and age switched off and on, gave 1.09 and 1.11 for `single-hidden`, 1.03 and 1.03 for `single-public`, and 1.21 and 1.18 for `worst-links`.

[The twentieth](twentieth.md) went from 1.74 / 2.12 and 88% busy to 1.62 / 2.00 and 90%, and its worst ratio from 3.5 to 4.5. That run also had the cheaper cells and other changes, so it does not say how much is due to this one.

## The ledger

These are points of relays' capacity, from the model's rows above. Each line lifts one more limit.

| | `wide` | `evening` | `duel-busy` | `peak` | a twentieth |
|---|---|---|---|---|---|
| busy, as built | 80 | 84 | 89 | 91 | 93 |
| weights that may only fall, by a blunted class, and never by a guard's | 8 | 9 | 6 | 4 | 4 |
| three guards, three lanes, and too few paths | 6 | 4 | 2 | 2 | 0 |
| too little demand, and seeders' own lines | 3 | 0 | 0 | 0 | 0 |
| the shaper's margin | 3 | 3 | 3 | 3 | 3 |
| measured, less the model, before this change | -1 | -8 | not measured | not measured | -3 to -5 |

The first two losses are the price of hiding guards. The last line is not all traced. In five simulated evenings, relays that held their downlinks to be full had up to 23% of the idle capacity, mostly after a throttle
had ended, and that has since been mended. Connections had nothing to send for a quarter of their time. Half of that was in a download's last 2,000 chunks.

The last line now has figures for all but `peak`: -4 for `wide`, -5 for `evening` (-10 in disturbed runs), -1 for `duel-busy`, and -7 for `day`. In the runs of `wide` and `day`, the fastest relays stood still for 6-16% of the time. The first piece also came later there than at fc2e646a, after 8.5 s and not 7.1 at p95, which is not traced.

### Each target

Judged figures are means of three seeds, and ratios to fc2e646a are on the same seeds. [docs/performance.md](../docs/performance.md#targets) has each run. The *floor* is the model with all relays as one, on 48 seeds from 7411.

| target | judged | the model; its floor | designs that were built and run | what separates it from the floor |
|---|---|---|---|---|
| `wide` 88% busy | **77%,** from 68% | 81%; 95% | redraws by class, timing two circuits, classes for guards and lanes, own rates for guards, six lanes, reserve lanes, weights that fall, weights that rise | The first two lines above. Only exact prices at all five relays reach 88% in the model, and those would show guards |
| `evening` 88% busy | **79%,** from 73%, in the one undisturbed pair | 83%; 97% | the same | The same. After its deaths, two or three `seed` guards [hold back up to 60% of the connections](dead-guards.md#when-a-third-of-the-relays-die) |
| `wide`'s p95 and worst at 0.65 | **0.94 and 0.99.** The median is at 0.90 | 2.10; 1.59 | the same, and the size rule | Even the floor is 0.68 of the model without any of these designs, at 2.34. Among 28 downloads, p95 is the second worst, and it moved from 0.79 to 1.17 between seeds |
| `evening`'s, at 0.65 | **0.86 and 0.87** | 4.87; 2.53 | the same | Exact prices on the same paths take an eighth off. The rest needs more lanes, and so more guards |
| `day`'s p95 at 0.7, and no size slower | **0.81.** Of nine medians by size, eight fell and one rose by 4% | 4.23; 2.98, on the first table's seeds | the same | The largest third, whose worst ratios are 5.5-9. They go last by design, and [every equalising rule lost](who-goes-first.md) |
| `peak` 1.4 / 1.85 | 1.30 / 1.79, from 1.44 / 2.00. One seed of the three gave 1.86, and one 1.89 | 1.29 / 1.84; 1.31 / 1.75 | the size rule, redraws, both kinds of weight | Little: the target is within 6% of the floor |
| `duel-busy` 1.5 / 1.9 | **1.63 / 2.15** | 1.58 / 2.07; 1.47 / 1.82 | the same | The target is within 4% of the floor. Weights that could rise gave 1.45 / 1.96 in the model, and failed their attack |
| a twentieth: 1.55 / 2.0, worst 4, 92% | **1.62-1.70 / 2.00-2.19, 4.2-4.7, 87-90%,** on three builds and seeds. The last is 6f61e42e, at 1.70 / 2.19 and 87%, and why it is worse is not traced | 1.50 / 1.99, 93%; 1.48 / 1.93 | the same, age, and dating newcomers | Newcomers are 4 idle points, and the model has none. The worst is one early arrival |
| `single-public` and `worst-links` lose at most 3% | They gained 2% and 3%, on three seeds each | | | |
| `swarm` does | **Not judged.** One disturbed pair of `third-of-swarm` went from 1.39 / 2.12 to 1.44 / 2.09 | | | It needs 32 idle cores |
| the shared lines do | On quieter cores, seed 7426, old and then new (e26cf4b3): a reader beside CUBIC 0.94, 0.94 and BBR 1.07, 0.98; a seeder 1.01, 1.04 and 0.88, 0.85. The earlier pairs are below | | | |

`yardstick/lines.py` ran ten pairs, old and new at once. In seven the emulator fell behind (a lateness of 0.02-0.13), and the new ratio was from 0.72 to 1.44 of the old. The other three were a reader beside a video, at 1.78 against the new 1.92 and 1.26 against 1.22,
and a seeder beside CUBIC, at 1.19 against 1.13. The raw results are in `lab/results/6f61e42/other-workloads`.

### The last search

We tried about thirty more variants in the model, on 96 or 192 seeds of `evening` and 12-48 of the others. Cells are the change in `evening`'s p95, whose standard error is about 2%.

| | |
|---|---|
| redraws at any class | -5%, and a point of capacity. Nothing on `wide`, `duel-busy` or a twentieth. On 48 other seeds, -3% |
| the same, only while each connection has 1,500 chunks left to repay it | -3% |
| no preference for complete seeders, so that more lanes are used | -3%, and -1% on other seeds |
| guards and middles from more of the relays, other duties, other powers of a lane's rate, a least weight of an eighth | -2% to +5% |
| four lanes | -5% |

None was built. Redraws at any class build more circuits than the cost budget allows, and with 21% of noise in one judged pair, 5% would take some seventy pairs to show.

**Public lines cannot be filled by preference.** On four seeds of a twentieth, which gave 1.50 / 2.00, preferring a full public seeder gave 1.51 / 2.04, and doubling the price of hidden paths 1.55 / 2.03. Those lines idle only once their
readers have finished, so filling them means delaying those readers. **A claim that rises with the stretch,** which was meant for the early arrival, gave 1.63 / 2.00 and a higher worst ratio.

What did gain was [more paths for very large downloads](whole-day.md), which none of these workloads has. That entry also corrects the tie that we reported above for the attack on a guard.

## Leads

- A claim that rises with the rate to the power 1, and not 0.9, gave 1.46 for the twentieth's median against 1.49, and cost nothing elsewhere in the model. It also rewards luck, which the model underrates.
- Weights could rise safely if a guard held each user's *mean* weight to the usual one. That bounds the attacker, but also gives up the order among downloads, which was most of that design's gain.
- A download whose guards and spares are all dead still waits, and nothing here changes how soon one recovers from a dead guard.
