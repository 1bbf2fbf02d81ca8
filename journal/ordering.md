# Ordering the work when relays are full

## The problem

When relays are the limit, every download gets about the same share of them. A short download therefore queues beside
long ones, and an early one is slowed by everybody who comes later. In `duel-busy` at c5145e2 the slowest downloads
were the earliest ones from hidden seeders, at 2.5-2.9 times the ideal, and their last fifth was as slow as their first.
Meanwhile a quarter of the relays' capacity stood idle. [Lanes](lanes.md) then made both problems worse.

## The choice

Relays are fair to circuits, so a download's share is its number of connections. Each download now sets that number to

    7.5 × (its rate / 200 chunks a second)^0.8 × (its age / its remaining work, relative to 60 s for 22 MB)^0.45

between 1 and 24. The last factor is the priority of "highest response ratio next" scheduling. It needs no message, so
no relay or seeder learns a download's size or age. Relays' weights also became flatter
([path-weights](path-weights.md)).

The tables below were made with the first values: a size of 7, and exponents of 0.75 and 0.55. [A rehearsal on real
machines](fifth-of-the-peak.md#young-downloads-had-too-few-connections) led to the next ones, and ageing has [since been deleted](who-goes-first.md).

## The search

    python -m lab.experiments.flow_model --seeds 32 --workloads peak,duel-busy,steady-arrivals,slow-relays,random,real-85

The flow model has no packets, and plays a workload in well under a second. Each cell shows how busy the relays were,
and the p50 / p95 of time over ideal time, as means of 32 seeds. `random` is a different workload for each seed.
`real-85` has collections of 200 MB to 20 GB, which arrive for an hour at 85% of the relays' capacity.

| design | peak | duel-busy | steady-arrivals | slow-relays | random | real-85 |
|---|---|---|---|---|---|---|
| before-lanes | 90% 1.66 / 1.98 | 88% 1.82 / 2.17 | 93% 2.49 / 4.95 | 84% 2.56 / 3.84 | 85% 2.63 / 4.21 | 75% 1.44 / 3.41 |
| lanes | 86% 1.75 / 2.16 | 84% 1.92 / 2.40 | 82% 3.00 / 6.73 | 78% 2.86 / 4.37 | 78% 3.04 / 4.86 | 74% 1.47 / 3.50 |
| flatter-weights | 91% 1.65 / 2.01 | 87% 1.84 / 2.35 | 91% 2.56 / 5.44 | 84% 2.65 / 3.98 | 81% 2.97 / 4.55 | 73% 1.48 / 3.50 |
| today | 90% 1.40 / 2.10 | 87% 1.62 / 2.06 | 90% 2.19 / 4.44 | 84% 2.46 / 3.58 | 80% 2.59 / 4.39 | 75% 1.56 / 3.55 |
| no-ageing | 91% 1.40 / 1.88 | 88% 1.64 / 2.06 | 89% 1.93 / 5.21 | 84% 2.36 / 3.74 | 81% 2.66 / 4.37 | 75% 1.53 / 4.00 |
| little-ageing | 91% 1.39 / 1.97 | 88% 1.67 / 2.07 | 90% 2.00 / 4.60 | 85% 2.41 / 3.64 | 81% 2.72 / 4.56 | 75% 1.55 / 3.89 |
| coupled | 91% 1.97 / 2.36 | 88% 1.93 / 2.91 | 93% 3.15 / 6.23 | 84% 2.78 / 4.29 | 83% 3.03 / 4.52 | 76% 1.46 / 3.12 |
| weights-at-relays | 91% 1.43 / 2.07 | 88% 1.67 / 1.96 | 92% 2.44 / 4.11 | 83% 2.26 / 3.37 | 82% 2.41 / 4.08 | 76% 1.46 / 3.17 |
| six-lanes | 90% 1.40 / 2.14 | 89% 1.61 / 1.97 | 89% 2.21 / 4.38 | 85% 2.33 / 3.40 | 84% 2.40 / 3.93 | 76% 1.49 / 3.52 |
| no-lanes | 90% 1.44 / 2.16 | 88% 1.61 / 1.98 | 92% 2.14 / 3.90 | 82% 2.49 / 3.48 | 84% 2.40 / 3.94 | 73% 1.58 / 3.93 |
| perfect-balance | 97% 1.32 / 1.92 | 97% 1.43 / 1.69 | 97% 1.99 / 3.44 | 97% 1.85 / 2.63 | 97% 1.98 / 3.03 | 88% 1.16 / 2.35 |
| known-deadlines | 89% 1.19 / 1.80 | 87% 1.55 / 1.95 | 89% 2.17 / 3.36 | 82% 2.17 / 2.84 | 80% 2.13 / 3.75 | 75% 1.17 / 2.24 |

| design | what it is | why it was not chosen |
|---|---|---|
| `before-lanes`, `lanes`, `flatter-weights` | c5145e2, and the two steps from there to `today` | |
| `no-ageing` | Shortest remaining work first | It is best on `peak`, but starves long downloads when arrivals go on. |
| `little-ageing` | Exponents of 0.65 for the work and 0.3 for the age | This was our first choice. See the wrong guesses below. |
| `coupled` | Standby paths with coupled rates: a download has one weight, and moves it to its fastest circuits | Relays are busier, but it orders nothing, and a download on slow lanes cannot make up for them. |
| `weights-at-relays` | Each circuit tells its relays a weight, from its download's size and age | It gains 1-11%. It also shows every relay a download's size, and a liar would get 32 times its share for nothing. |
| `six-lanes`, `no-lanes` | More ways out of a hidden seeder | They gain about 10% on random workloads, and expose more guards. |
| `perfect-balance`, `known-deadlines` | All relays are one, or relays know each download's ideal time | They are bounds, and not designs. |

We also drew a hidden seeder's rendezvous points from both sides, or from the download side only, and favoured that side
for readers' middles. The seed side is the fuller one in `slow-relays` (98% against 70%), but no such change gained more
than 2%.

**What is left is the lanes.** A hidden seeder has three, and each is as slow as its slower relay. In `slow-relays`
those relays are full while others are idle, and no choice by a downloader can move a seeder's traffic. The transport
itself is within 4% of the max-min fair rates for the circuits that exist.

### In the simulator

    python -m lab.experiments.tuning duel-busy --seed 1 [reference_size=10]

These were trial builds, and one run varies by about 5%.

| p50 / p95 (seeds) | c5145e2 | with lanes and flatter weights | `little-ageing` | today | today, with `reference_size=10` |
|---|---|---|---|---|---|
| `duel-busy` (3 to 6) | 1.75 / 2.31 | 1.81 / 2.48 | 1.62 / 2.11 | 1.67 / 2.06 | 1.65 / 2.05 |
| `slow-relays` (3) | 2.74 / 3.98 | 2.86 / 4.23 | 2.61 / 3.76 | 2.70 / 3.82 | 2.66 / 3.65 |
| `random-1` to `random-10`, p95 | 2.97 | 3.51 | 2.98 | 2.98 | 3.07 |

So on workloads drawn at random, the ordering wins back what lanes cost, and no more.

## What it costs

- **A long download waits.** In a lasting peak, one of 20 GB keeps 84% and 68% of its earlier rate, among downloads of
  `peak`'s sizes and of four times those (`--workloads lasting-peak-1,lasting-peak-4 --seeds 8 --also last_mbit`). With
  `reference_size=9` the second is 52%.
- **A modified client can take more.** There is no size or age to lie about, but a client can always keep 24
  connections. If one download in twenty does that, it finishes in 41-55% of the time, and the others' p95 rises by 2%
  (`"today liars=1" --also twentieth`). Opening more circuits has always paid in this way. Only fairness between users
  would stop it, and a relay cannot tell whose circuits are whose.

## Overload: taking turns

In `overload`, 200 downloads have one connection each, at four chunks a second, so the number of connections can order
nothing. `python -m lab.experiments.turns overload` lets a download with one slow connection rest for 30 s and then
probe again, so that fewer are active at once.

| seed 1, in the simulator | p50 / p95 | relayed bytes |
|---|---|---|
| everybody goes on | 2.50 / 2.94 | 8.0 |
| a turn needs 7 chunks a second | 2.59 / 2.85 | 8.7 |
| 12 | 2.60 / 2.90 | 8.9 |
| 20 | 2.56 / 3.02 | 8.9 |

Uncoordinated probes cost what the turns save. [Seeders now give out the turns](waiting-line.md) instead.

Where the time goes in that run: the first 30 s deliver almost nothing, while 200 clients that know nothing of each
other start at once. After that, relays send 6.6 cells for each chunk, where five lossy hops need 5.5. The rest is
acknowledgements, and cells that a later relay drops because they waited too long. With no waste at the start, p95 would
be about 2.6.

## Waste that we removed on the way

A ledger of cells by their purpose showed that 55% of `overload`'s first 100 s was not content. Together, these changes
raised the chunks delivered by 150 s from 72,000 to 91,000.

| what happened | the change |
|---|---|
| In `random-6`, 1,625 of 2,666 connections went to peers that had nothing for us. | A download announces itself only once it has a piece, and each peer that had nothing lowers the rank of other unfinished peers. |
| One broken connection set off a search at 16 trials a second. | The search starts at one a second, and doubles. |
| Idle connections that missed a keepalive were replaced, and so were new ones that fell short of a guess. | Only a connection that has work and has been measured can be degraded. |
| Refused clients kept six invitations each alive for up to 90 s, and these kept each other from succeeding. | Surplus invitations are withdrawn, and the rule that prolonged them is deleted. |
| Every idle connection and waiting invitation was pinged. | They are pinged only after a longer silence. |

## Wrong guesses

- **We tuned on small files, and made large ones worse.** `little-ageing` was the best on the judge's workloads. But its
  priority depends on absolute size, so among collections of 200 MB to 20 GB it starved the large ones. One exponent for
  age and for work does not depend on the scale. That costs 6% on `peak`.
- **A lower threshold for adding connections** (150 chunks left for each, and not 400) looked harmless, and doubled the
  relayed bytes in `overload`.
- **Slow start for every new connection** saved a little under overload, and slowed the recovery from a dead guard. We
  took it back.
- **Tests that fail on one seed in twenty were not noise.** After a guard's death, 12 of 200 runs were still slow. In
  ten of them the hidden seeder had halved its own uplink's rate. A cell was counted at the shaper but stamped after its
  lane's delay, so the uplink estimator misread its own drain. In the other two, five of six connections crossed the
  dead relay, and new ones take three seconds.
- **The slower search and the new endgame helped fake seeders.** Under a siege by fakes that answer and send nothing, a
  newcomer never finished on 2 seeds of 12, and the test's one seed did not show it. The fakes held every request, so
  the real seeder was given no work. A peer that has delivered is now asked for any parcel that has been through more
  than 32 connections. Sixteen seeds take 30-56 s, against 26-47 s on twelve at c5145e2.
- **Seed 46 at c5145e2** was of that second kind. All seven connections crossed one of the two throttled relays, five at
  the reader's end and two at the seeder's. For four seconds the replacements were built through the throttled guards
  too, and the first sound ones opened after seven. In such runs the one sound guard had been penalised, because it was
  also a later hop of the failing connections. It no longer is. A throttled guard still takes up to four seconds to be
  suspected.
- **Recovery from a guard's death missed its limit on 6 seeds of 240,** because every suspect connection made the
  download give up its spare circuits through that connection's later hops, just when it needed them. Spares are now
  given up only for a suspect guard, and silence is suspect a fifth sooner. That leaves 2 of 240. A larger pool or more
  spares did not help (5 to 7 of 240). `test_trouble.py` now asserts its limits on 116 seeds of 120, and a later limit
  on all of them.

## What is left

[performance-history.md](performance-history.md) has the judge's figures. Most targets for full relays are still missed.

- **Recovery is slower than it was.** A minute after half of 3,000 relays return, goodput is at 72% of the 232 Mbit/s
  before (`python -m lab.benchmarks.population.recovery`, at 2c8f69c). It used to be 85%, and the target is 90. The
  uplinks are as full as before the outage, but users build nearly twice as many circuits. Among 600 relays,
  `min_chunks_per_connection=800` raised the goodput after a minute from 34 to 40 Mbit/s (four seeds, on a trial build).
  Three later seeds [did not repeat that gain](fifth-of-the-peak.md#what-did-not-help).
- **Young downloads may have too few connections.** In `rekeyed`, the p95 depends on whether the first downloads finish
  before the relays die. A priority of 0.5 plus the age over the remaining work, with a few other changes, gave 3.7 and
  4.2 in the simulator, against 5.1 and 4.6. The flow model found it no better overall.
- **A slow seeder that never says that it is full** can keep a download of one connection from a fast seeder that has
  returned, for minutes. Only resampling tries another peer then, and it waits for 1,800 chunks or two minutes. That has
  [since been fixed](bugs/sim_two_slow_seeders_keep_a_download.md).
- **400 downloads** on `overload`'s ten relays were all saved in two runs, at 9.4 and 9.8 relayed bytes. The p95 was
  1,003 and 1,124 s, against about 420 s for 200, so goodput is still 17-26% below its best. Their processes overloaded
  the machine. The run that crawled last time has not recurred. The waste above is our best guess at its cause.
- **The controller is simpler, but not shorter.** A connection has one state and one table of transitions, only the pool
  closes it, and the values are one `MultipathParameters`. With the trace, its modules have grown from about 1,100 lines to 1,300.
