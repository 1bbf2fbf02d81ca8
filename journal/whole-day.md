# A whole day, at real sizes

## The problem

Every workload that the judge can run has downloads of a few hundred megabytes at most, and ends within minutes. Real collections have 200 MB to 20 GB, and the size rule
treats those very differently. So we played a whole day of the target in the flow model.

**Large downloads broke first.** At the day's peak relays were only 84% busy, and a tenth of the target took 3.3 times the ideal at p95. The size rule gives a download of several
gigabytes a small claim, which is right. But it also gave it as few *connections*, so 3,000 relays carried only 7,500, and the small relays seldom had enough of them to stay full.

**The decision:** a download keeps a connection for every 120 chunks a second, and not for every 400. Its claim stays the same, since it [gives way](pooling.md) on them. A hidden seeder
keeps at most 256 connections, and not 512, which takes back what giving way had given to an attacker.

## The day

    python -m lab.experiments.flow_model "step=5 delist_s=720" --workloads whole-day-40000-40 --seeds 1 --in-full

Each of 40,000 users makes one download, from 100,000 collections whose mean size is 2.3 GB. Demand swings fourfold, and at its peak is about what the 3,000 relays can carry. Each collection has two hidden seeders, half of which
sleep for eight hours, and a twentieth also have a public one. Seven readers in ten seed for four hours afterwards. Each hour, 5% of the relays leave for an hour. The ideal knows of the sleep.

The model was rewritten for this, so that its default is the product: classes, redraws, weights, six lanes with two spares, and the guards' lines. On the same 24 seeds it gives 83.7% and 2.33 / 5.06 for `evening`,
where the patched one gave 83.4% and 2.32 / 4.96. Commands in earlier entries need `git checkout 1af04216 -- lab/experiments/flow_model`.

## The options

These are a tenth of that day (`whole-day-40000-40-0-0.1`, seeds 7411 and 7412), and the same with 30% more readers (seed 7411). Cells are relays busy, p50 / p95 of time ÷ ideal, and the connections' mean weight at the peak.

| | the day | p95 under 1 GB; above 5 GB | 30% more |
|---|---|---|---|
| before: a connection for every 400 chunks a second | 85% 1.25 / 3.29, 0.73 | 2.12; 6.14 | 88% 1.36 / 6.56, 0.67 |
| 200 | 87% 1.24 / 2.81, 0.69 | 2.14; 5.15 | 89% 1.36 / 5.83, 0.67 |
| **120** | 89% 1.23 / 2.69, 0.58 | 2.25; 4.35 | 90% 1.33 / 4.86, 0.59 |
| 70 | 91% 1.23 / 2.94, 0.47 | 2.47; 4.13 | 92% 1.36 / 4.62, 0.48 |
| 400, and no download's mean weight below 0.85 | 85% 1.27 / 3.72, 0.79 | 2.22; 6.74 | 89% 1.54 / 9.20, 0.82 |
| 120, and none below 0.75 | 90% 1.32 / 3.86, 0.72 | 3.06; 6.42 | 90% 1.73 / 7.91, 0.75 |
| no download counts more than 220 MB as left (seed 7411) | 93% 1.56 / 9.50, 0.83 | 10.55; 5.78 | |
| redraws at any class (seed 7411, where "before" gave 3.21) | 85% 1.24 / 3.30, 0.73 | 2.08; 6.45 | |
| all relays as one (seed 7411) | 96% 1.18 / 1.87, 0.72 | 1.66; 3.00 | |

**More paths help, and more claim hurts.** Earlier floors on the number of connections had always lost, because a connection then *was* a claim. The limit of 400 dated from that time, and at a quarter of the weight it meant
that a download stopped where a full connection would have got 1,600. Small downloads pay 6% at p95. The rule acts only while some 300 MB or more are left, so the model's `evening`, `wide` and `peak` did not move.

## The whole day, before and after

Each row is one run of all 3,000 relays, on seed 7410. *Repeats* are the downloads of a collection that somebody else has downloaded that day. Cells are p95 / the worst ratio.

| repeats | | p50 | all | 200 MB to 1 GB | 1-5 GB | 5-20 GB | relays busy at the peak |
|---|---|---|---|---|---|---|---|
| 20% | before | 1.22 | 2.42 / 118 | 1.61 / 118 | 2.05 / 21 | 4.78 / 13 | 85% |
| | after | 1.21 | **2.04** / 118 | 1.69 / 118 | 1.84 / 21 | 3.13 / 19 | 89% |
| 40% | before | 1.21 | 2.34 / 21 | 2.07 / 4.3 | 2.18 / 21 | 3.64 / 15 | 84% |
| | after | 1.20 | **2.23** / 21 | 2.22 / 4.1 | 2.14 / 21 | 2.39 / 9.3 | 88% |
| 60% | before | 1.22 | 2.47 / 12 | 2.34 / 4.1 | 2.55 / 12 | 3.22 / 10 | 83% |
| | after | 1.20 | **2.49** / 12 | 2.53 / 4.6 | 2.51 / 12 | 2.08 / 7.0 | 87% |

So the largest downloads gain a third, the smallest lose 5-8%, and the day as a whole gains from 16% to nothing. **The target of 2.0 is missed on all three,** and real runs have been slower than the model.
The tenth gained more because its peak was fuller. At the peak about 800 to 1,300 downloads run at once, and not 10,000, since short ones go first and leave. The very worst ratios did not move. By their size, they are downloads that
had not quite ended when their last seeder fell asleep, where the ideal had. We did not trace them.

## Five times the users

A run of all 200,000 would have taken hours, so these are a tenth of everything (`step=10`, `whole-day-200000-40-0-0.1` and `-40-5-0.1`), with the counts multiplied by ten. The catalogue is the same, so about two thirds are repeats.
Mirrors are public, have 50 GB and 4-24 Mbit/s, and hold collections in proportion to their demand. One user in twenty keeps one, and half are online. No download arrives after the first day.

| | p50 / p95 | p95 by size, as above | worst | public bytes | most downloads at once | the last ends after |
|---|---|---|---|---|---|---|
| no mirrors | 2.27 / 3.78 | 3.33, 5.62, 14.5 | 105 | 33% | 91,000 | 3.5 days |
| mirrors | 1.41 / 2.36 | 2.34, 2.25, 4.17 | 79 | 72% | 74,000 | 2.8 days |
| mirrors, and no lines at the guards (`turns=0`) | 0.46 / 1.68 | 1.34, 1.70, 3.88 | 78 | | | |

**Relays' uplinks break first, and nothing in the software can mend that.** They are 95% busy, and a day's demand is over three times what they carry, or over two and a half with mirrors. The ratios look mild only because the ideal has a backlog too,
and counts the mirrors as seeders. Such a network needs more relays, nearly in proportion.

**The next thing to break is the order.** Above some 38,000 downloads the guards' places are taken, and [turns](turns-at-the-guards.md) of three minutes replace the size rule. Turns were designed on downloads that end in one turn. With gigabytes they
are equal shares, which is the slowest order, and the median triples. The last row is only a bound: the model has no packets, and so none of the waste that turns were built to prevent. The design to try is a download that waits longer before its next turn the more it has left,
which tells no guard a size outright. The model also has one line for all guards. By calculation, a real guard of 150 Mbit/s runs out of its 1,024 tickets at about 90,000 downloads, and then lets the rest through.

## With real processes

`lab/benchmarks/workloads/long-reads.json` has eight downloads of 3 GB on 28 relays, cut off after 100 s. The judge ran it with and without the change, side by side on five cores each.

| before, and then with it | seed 7417 | 7418 | 7419 | the model, 24 seeds |
|---|---|---|---|---|
| relays busy | 66%, 67% | 65%, 76% | 65%, 73% | 69%, 83% |
| Mbit/s verified, in seconds 30-95 | 60.8, 60.7 | 55.3, 65.1 | 56.5, 62.3 | 55.5, 68.5 |
| the fastest relays stood still | 12%, 19% | 11%, 21% | 13%, 21% | |

So it gained 9%, where the model has 23%. Five cores were too few, and the run that did more work suffered more. Other work shared the cores in the first pair, and the host withheld 4-6% in the others.

## What it gives an attacker

    python -m tests.attackers.side_channels.guard_search bursts --load busy --connections 240 --others-weight 0.6 --others-rate 23.3 --jobs 8

[Giving way](pooling.md#the-attacks) was judged with honest circuits at a mean weight of 0.75. A real day has less than that, even before this change. The figure is the chance that a hidden seeder's guard ranks first of 680, on eight busy networks.
Differences under 0.13 are ties.

| other users' circuits | the peer's connections | probe | 25 cells | 50 | 100 | 200 | 400 |
|---|---|---|---|---|---|---|---|
| none gives way: the bar | 480 | bursts | 0.40 | 0.50 | 0.51 | 0.88 | 0.88 |
| | | over two circuits | 0.20 | 0.45 | 0.50 | 0.84 | 0.88 |
| | | over four | 0.06 | 0.31 | 0.50 | 0.50 | 0.76 |
| at 0.75: before | 480 | bursts | 0.50 | **0.66** | **0.75** | 0.88 | 0.95 |
| at 0.55 | 480 | bursts | **0.55** | **0.66** | **0.75** | 1 | 1 |
| | | over two circuits | 0.19 | **0.72** | **0.75** | 1 | 1 |
| | | over four | 0.12 | 0.33 | 0.62 | 0.65 | 0.91 |
| | 240 | bursts | 0.28 | 0.38 | 0.56 | 0.88 | 0.88 |
| half as many again, at 0.6 | 480 | bursts | 0.50 | 0.53 | 0.62 | 0.91 | 1 |
| **the same, as built** | 240 | bursts | 0.26 | 0.35 | 0.38 | 0.60 | 0.64 |
| | | light bursts | 0 | 0.12 | 0.62 | 0.81 | 0.81 |

**Giving way had been worse than the tie that we reported,** at 50 and 100 cells. We first blamed the burst's weight, and meant to give a new circuit the mean weight of its relay. But an attacker could always double a burst's weight with two
circuits, and that gains nothing. What counts is the weight of the *switched transfer* beside everybody else's, which is the number of connections that the seeder grants. Halving that restores the bar even at 0.55.
More connections at the same claim change nothing, since the others' total stays the same.

Plain bursts now do worse than the bar at every cost. Light bursts tie with it from 100 cells on. The attack on a reader, who has at most 24 connections, was not repeated. The same person wrote the change and ran these attacks.

The limit has a cost. A hidden seeder with more than 256 connections' worth of readers begins to replace them in turn. Its three lanes would give each under ten chunks a second by then.
We simulated 110 readers of 700 kB who arrive in 10 s at one seeder of 20 Mbit/s, and killed the two busiest relays at 25 s (seed 7424). The seeder was full under either limit, and every download was saved.
With 256 they took 1.14 / 1.23 times the ideal, and with 512, 1.18 / 1.30. Relays sent 12.5 bytes for each verified one, against 11.6.
