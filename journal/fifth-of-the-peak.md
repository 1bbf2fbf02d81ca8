# A fifth of the peak on real machines

## The problem

Earlier runs on many machines slowed the users and left the relays idle, which is the opposite of the real peak.
`lab population 0.2` keeps users at their real speeds, and gives 3,000 relays a fifth of theirs. Its 2,000 downloads of
200-230 MB all start within two minutes. The aim was a p50 of at most 1.9 times the ideal, and a p95 of at most 2.5.

With equal sizes and nearly equal starts, the p95 is close to the time at which the last work is done. It therefore
depends on how busy the relays are, and on how few bytes they send for each useful one. Ordering the downloads improves
only the p50.

## Rehearsals

Each rehearsal had a tenth of the network (`lab population 0.2 --network-part 0.1`), with seed 1. These were trial
builds, on virtual machines whose speeds differed by a factor of three. Figures are for the 40 s before the time shown.

| machines | what changed | time | relays busy | goodput, Mbit/s |
|---|---|---|---|---|
| 16 × 4 cores | 3f85e29 | 169 s, 525 s | 68%, 71% | 209, 215 |
| 16 × 4 cores | the receiver holds datagrams for their delay | 553 s, 850 s | 72%, 64% | 221, 154 |
| 16 × 4 cores | that, and at least three connections for each download | 554 s | 66% | 185 |
| 12 × 8 cores | slow turns are subtracted from delay reports | 141 s | 75% | 235 |
| 12 × 8 cores | more capacity reserved for lanes | 169 s, 815 s | 74%, 84% | 224, 237 |
| 11 × 8 cores | a flatter priority | 167 s | 79% | 248 |

Only the fifth ran to its end, with one machine destroyed, one power cut and one partition. All 181 downloads that
still had a source were saved, at 1.87 / 2.60 times the ideal.

### Relays mistook a busy processor for a full modem

The flow model predicted 78-82%, and the first rehearsal reached 70%. Fast relays that had never cut their uplink's rate
were 88% busy, and those that had were 66% busy (30 relays, at 355 s). A log of each cut showed delays of 100-300 ms on every link at once,
while the emulated modem was empty. There were two causes, and the first was a flaw in the lab.

1. **The lab held datagrams in their sender** for the route's delay. A sender that lost its processor released them all
   late, which no real network does. A datagram now leaves at once with its time of arrival, and the receiver holds it.
   That alone did not help measurably.
2. **A cell is timestamped when it is made, and leaves at the end of the event loop's turn.** A process that is
   preempted in between delays all the cells of that turn, on a real network too. The driver now records slow turns, and
   their length is subtracted from the neighbours' reports.

After the second change no fast relay cut its rate. We moved to larger machines at the same time, so we cannot say how
much each contributed. Four cores for each 160th of the network were not enough: on the one machine that we examined, some
process was waiting for a processor 55% of the time, and goodput fell as the number of connections grew.

A reviewer found a price. If a relay's ceiling is well above its real uplink and its turns are slow, the modem's queue
reaches 174-203 ms, against 98-162 ms before. With a correct ceiling it stays within 22 ms.

### A restart sent a download to the back of the queue

A download's number of connections [rises with its age](ordering.md), and a restart set the age to zero. Four minutes
after the power cut, that machine's 17 downloads had 20 connections, where other machines' had 75 to 160. Twelve were
among the last 39 to finish, and 5% of the machines is exactly the p95. A resumed download now gets the age that its stored chunks imply at a
low rate. Storing the real start time would have given a laptop that was closed for a week the highest priority.

### Young downloads had too few connections

Half of the downloads had one connection for their first minutes, because 200 MB at an age of 20 s is a very low
priority. Slow relays then had too few circuits to stay busy. The priority's exponent went from 0.55 to 0.45, the rate's
from 0.75 to 0.8, and the reference size from 7 to 7.5.

| p50 / p95 | before | after |
|---|---|---|
| flow model, a fifth of the peak | 1.72 / 2.38 | 1.70 / 2.36 |
| flow model, `real-85` | 1.68 / 3.96 | 1.67 / 3.79 |
| simulator, `duel-busy`, two seeds | 1.56 / 2.08 | 1.70 / 2.11 |
| simulator, `slow-relays`, two seeds | 2.59 / 3.55 | 2.62 / 3.39 |
| simulator, `random-1` to `random-3` | 1.97 / 3.62 | 1.92 / 3.54 |

The p50 of `duel-busy` pays for it. The earlier values are the flow model's design `steeper`. All these figures are
from trial builds, and the model's are with `growth=0.3`.

## What did not help

The random search and the preference for fast guards were tried in a scratch copy of the flow model, which was not kept.
The simulator's figures are from trial builds.

| idea | result |
|---|---|
| A random search over 21 weights and controller values at once (280 points in the flow model, then a regression) | The present values lie on a plateau. The only gain that held on every seed was 2%, from reserving a fifth of the traffic for lanes' middles, and not a tenth. |
| At least three connections for each download (`min_size=3`) | Flow model: 1.86 / 2.34 against 1.72 / 2.36. The p50 pays 8% for 1% of p95. |
| At most 16 connections (`max_size=16`) | Flow model: 1.82 / 2.34. |
| Giving more circuits to the guards and lanes that have been fastest | Within 1% in the flow model. |
| An acknowledgement for every 48 or 64 cells, and not 32 | Relays sent as many bytes or up to 2% more, in the simulator (four casts each). |
| Undoing a cut of the uplink's rate if the queue had vanished by itself, as TCP's Eifel algorithm does | It undid none of 43 cuts in a rehearsal, and in the simulator it caught only stalls under a quarter of a second. |
| For recovery after half of 600 relays return: `min_chunks_per_connection=800`, or `min_connection_rate` of 10 or 16 | A minute later, goodput was at 78%, 76% and 63% of its earlier level, against 78% (three seeds). An earlier gain from the first of these was not repeated. |

## The run

![Traffic, downloads, processor load and download times in the run on 120 machines](../docs/images/fifth-of-the-peak.png)

There was one attempt, at 6a13b03, on 120 virtual machines of eight cores. We could not afford a second.

    lab population 0.2 > fifth.json
    lab machine fifth.json --hosts ... --index N --epoch T --warmup 210 --folder ... --homes ...
    lab report fifth.json *.digest --machines 120 --away 114-119@313.5 --away 108-113@343.5+8 \
        --away 96-107@403.5+60 --away 47@1331

Six machines were destroyed, six lost their power, and twelve were cut off for a minute. Machine 47 also vanished by
accident, between 1,331 and 1,570 s, and took its record with it. Its 25 relays and 17 downloads are in no figure. The
destroyed machines' records end 40 s before they did.

All 1,880 surviving downloads that still had a seeder were saved, and equalled their originals. Seven others had lost
every complete source. The 96 that lost their power resumed with nothing missing, and no relay used more than 74 MiB.
**The times missed their targets: 1.91 / 2.70, against 1.9 / 2.5.**

| | relays busy | p50 / p95 | share from public seeders |
|---|---|---|---|
| measured | 80% | 1.91 / 2.70 | 28% |
| the flow model's prediction, without the faults on machines | 83% | 1.69 / 2.35 | |

| downloads | number | p50 / p95 |
|---|---|---|
| of collections with public seeders | 923 | 2.21 / 2.94 |
| of the other collections | 957 | 1.78 / 2.40 |
| that began in the first 20 s, and so have short ideal times | 291 | 1.50 / 3.85 |
| on the machines that were cut off | 191 | 1.89 / 2.54 |
| on the machines that lost their power | 96 | 1.56 / 2.59 |

**The slowest downloads were those with the most sources.** Of the 91 above the p95, 84 had public seeders. A download
valued a public seeder's chunk at 2.5 times a hidden one's, even when that seeder's uplink was saturated. It therefore
kept connections of ten chunks a second, and dropped hidden ones of thirty. The busiest public seeders had 250-340
connections. The rehearsals had only two public seeders, and we had not split their results by collection.

A saturated public seeder is now worth no more than a hidden one (0c98303). The flow model gives 1.64 / 2.33 for that,
against 1.69 / 2.35 (`today full_public_preference=2.5 --workloads population-0.2 --seeds 2`), and no change on the
judge's workloads. In the simulator, over
fifteen casts of four kinds (a trial build), the p95 moved by between -10% and +15%, and by less than 1% on average. **The change has not
been run on real machines**, and the model understated the harm, so we do not know how much of the miss it removes.

**A download can also stay at one connection for a long time.** One that had been cut off kept a single connection for
800 s, because a low rate asks for few connections, and the hysteresis then holds the number there. A rule that uses
only the rate of one connection has no such memory. In a scratch copy of the flow model it gives 1.90-2.06 / 2.33-2.36 on the rehearsal's
workload, against 1.69 / 2.39, so much of the ordering comes from that very effect. We kept it.

## The whole peak, in the flow model

    python -m lab.experiments.flow_model today perfect-balance --workloads population-0.2,population-1 --seeds 2
    python -m lab.experiments.flow_model "today step=2" --workloads population-1-10 --seeds 1

These figures are from 6342427, before the flatter priority.

| network | relays busy | p50 / p95 | with perfect balance |
|---|---|---|---|
| a fifth of the peak (two seeds) | 82% | 1.72 / 2.36 | 1.38 / 1.92 |
| the whole peak: 10,000 downloads (two seeds) | 91% | 1.49 / 2.04 | 1.38 / 1.90 |
| ten times the whole network (one seed, `step=2`) | 91% | 1.50 / 2.02 | |

The whole peak should do better than its fifth, because each relay then has five times as many circuits, and chance
evens out. If the model errs by as much as it did above, the whole peak would give about 1.7 / 2.3. The model has no
directories, handshakes or processors, so it says nothing about what 30,000 relays would cost those.

## Recovery from a large outage

A minute after half of 3,000 relays return, goodput is at 64%, 78% and 80% of its earlier level, against a target of 90%
(`python -m lab.benchmarks.population.recovery --seed N` for seeds 1 to 3, at 6a13b03). All downloads have aged during
the outage, so they open more connections than before, and each needs new links.
