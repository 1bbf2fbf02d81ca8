# How many connections a download takes

These rules have since been replaced: see [multipath.md](multipath.md).

## The problem

The first version gave every download twelve connections. On `swarm.json` its median download beat the ideal
(0.80) and its slowest did not (1.39). Listing the ideal times showed why. The popular collection has few
complete seeders, so its 45 downloads are *expected* to take about 300 s, and passing pieces on makes them
faster. The small swarms are expected to take 45-200 s. But the crowd fills the relays, relays are fair to
circuits, and so everybody gets the crowd's rate. **The slowest 5% were the people who were not in the crowd.**

That is unfair in its own right: one new film should not take the network from a reader of something rare.
The number of connections is the only priority that we have, since relays must not be able to tell downloads apart.
It is also work-conserving, because on idle relays four connections fill most lines.

## What we tried

`ratio_p95 / ratio_p100` on seeds 1, 2, 3, in the simulator with links and sizes scaled by 0.2: `python -m
lab.benchmarks.swarm yardstick/workloads/swarm.json --scale 0.2 --seed N --set swarm.download.sizing.NAME=VALUE`.
Setting `MAX_CIRCUITS` and `MIN_CIRCUITS` to one number gives the fixed connection pools.

| connection pool | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| 6 for everybody | 1.33 / 1.47 | 1.45 / 2.08 | 1.63 / 3.12 |
| 12 for everybody | 1.24 / 1.51 | 1.43 / 2.21 | 1.77 / 3.86 |
| **96 for a swarm, 4 to 24 each** | 1.01 / 1.38 | 1.01 / 1.32 | 1.07 / 1.32 |
| 48 for a swarm, 3 to 16 each | 1.06 / 2.45 | 1.03 / 1.42 | 1.05 / 1.07 |
| 96, and slow connections never replaced | 1.09 / 1.36 | 0.98 / 1.21 | 1.08 / 1.36 |

Under the judge at full size, seed 1, the baseline gave 1.16 / 1.39 and a version with the swarm's budget 0.92 / 0.95.
That is no clean comparison: other changes lie between them, and the baseline's machine was overloaded. A later version,
with the first bonus described below, gave 1.12 / 1.28, also overloaded. The 2.45 was one user who stood still for
340 s. We did not trace it, and guess that its connections flooded a slow line; see the next list.

**More connections are not more speed.** A lone download opened 20 connections to one seeder whose uplink was full
with six. Each then ran at 40 cells a second, which doubles the share of acknowledgements, and makes each
piece take longer. So a download now asks what the limit is:

- *The seeder's uplink.* It says so (FULL), and gets few, thick connections.
- *Our own downlink.* `transport.Downlink` knows, and the connection pool shrinks.
- *The relays.* Only then are connections added, by halves, each time waiting to see what the last ones brought.

That took relay bytes per verified byte from 7.2-7.3 to 6.9 on `few-sources.json`, and from 7.9-8.4 to 6.8-7.0
on `mobile.json`. Five hops with their losses cost 6.35 at the least.

**A bonus on quiet relays** lets a crowd use an empty network: `flash-crowd.json` (scale 0.5) went from 0.17-0.19
of the ideal to 0.12-0.13. Our first bonus, 96 circuits divided by the rivals at the narrowest relay, was a
mistake. It still paid out on full relays, and `swarm.json` (judge, scale 0.4, on machines that the extra
circuits also ran out of CPU) went from 1.10-1.12 to 1.36-1.63. With 36 it was 1.06-1.11.

**Small fetches** are over before connections can be added, so on busy relays a download starts with 15 instead
of 6. On `small-beside-large.json` the median went from 1.07-1.17 to 0.81-0.87 (two seeds).

**Letting nearly finished downloads go first** should help when relays are scarce, as shortest-remaining-time
does in any queue. It helps less than we expected. `scarce-relays.json`, `ratio_p95`:

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| no preference | 3.41 | 3.78 | 4.22 |
| up to 2.4 times the connections | 3.30 | 2.86 | 4.39 |
| up to 6 times | 3.33 | 3.25 | 3.91 |
| 2.4 times, and slow connections replaced sooner | 3.40 | 3.46 | 4.44 |

These differences are within the noise between versions, so we kept only a mild preference (1.5 times).

## What remains

When relay capacity is the limit, the ratio cannot go below about 1.8: the ideal charges three relays for a
byte, and a hidden seeder's path has five, with more losses. Downloads that overlap then queue behind each other
as well, which is how `scarce-relays.json` reaches 3-4.4 with the relays 85-93% busy while all are alive.

## A last look at scarce relays

Under the judge, the shipped rules did worse on `scarce-relays.json` than those figures from the simulator. The slowest
download is an early one, which fails to finish before the others arrive and is then dragged along with them.
`ratio_p95`, one run to a machine:

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| **shipped** (two runs each) | 5.46, 5.61 | 3.75, 3.41 | 5.06, 4.82 |
| only small fetches start with 15 connections | 5.59 | 3.41 | 5.16 |
| and connections double at each step, up to 32, with a steeper preference for the nearly done | 3.87 | 3.35 | 4.17 |
| an early version, which opened 24 connections at once | 3.29 | 3.21 | 3.55 |

So cautious growth, which saves waste everywhere else, costs the first arrivals here. The third row was a little better
on `small-beside-large.json` (1.32-1.53 against 1.36-1.57), a little worse on `worst-links.json` (1.18-1.20 against
1.15-1.17) and `smoke.json` (1.34-1.36 against 1.20-1.23), and alike on the others that we ran. It was not shipped, and
the next section took its place. An earlier round of this comparison put three runs on each machine, which overloaded
them, and told us nothing.

## Small and early downloads first, at every size

The preference for the nearly done covered only the last 60 MB. Real collections have 200 MB to 20 GB, so nearly all
downloads took the same 16 connections, and on full relays a small one finished hardly sooner than a large one.

We tried rules first in a fluid model, with a connection as a unit of weight and the relays as one pool (a script that
we did not keep). It corrected two beliefs. No rule took `scarce-relays.json` near 1.8, or below about 2.55, even
without its fault: twelve downloads arrive in 40 s and need 100 s of the relays, so whoever is served last waits for
all. And no rule gains much where sizes are equal, while with mixed sizes the model promised 40%.

Then the simulator, where `ratio_p95` on two seeds is given. "Scarce" is `scarce-relays.json` without its fault, because
which relay is the busiest, and so dies, changes with every version and swamped the differences. "Half swarm" is
`swarm.json` with half of everything and random faults. It and `mixed-sizes.json` ran at scale 0.25, with the rules'
piece counts scaled too.

| rule | scarce | three-swarms | mixed-sizes | half swarm |
|---|---|---|---|---|
| 16 for nearly all (`flat`) | 3.08, 3.62 | 2.55, 0.86 | 5.26, 3.12 | 1.13, 1.36 |
| 8 for 400 pieces, by the root of what is left, times 4 by half way | 2.76, 3.40 | 2.77, 0.89 | | |
| 6, times 2.5 | 2.73, 3.37 | 2.81, 0.92 | | |
| 14, and no seniority | | | 4.41, 2.74 | 1.18, 1.28 |
| 10, times 2 | | | 4.04, 2.76 | 1.14, 1.25 |
| **10, times 2, a swarm still held to 96**, with the new [choice of relays](path-weights.md) | 2.63, 2.97 | 2.28, 0.85 | 3.73, 2.57 | 1.06, 1.35 |
| that choice of relays alone | 2.76, 3.43 | 2.41, 0.87 | 4.87, 2.93 | 1.15, 1.33 |

The row in bold also had a few later changes to how connections are replaced. The gain is 18-29% where sizes differ, and
nothing in a plain swarm: on the whole of `swarm.json` at scale 0.25, one seed went from 0.96 to 1.02. It is less than
the model's, because a connection pool takes ten or twenty seconds to grow or shrink, and because much of the queueing
is at a seeder's three guards, among downloads of the same size. The second and third rows lost on `three-swarms.json`
because its crowd, once half done, took more than its 96 connections.

**A price did not work.** Dividing every claim by the measured crowding (`priced`) needs no reference size, and we
expected most from it. On `scarce-relays.json` with its fault it gave 3.43, 2.72, 3.80, against 3.79, 2.90, 4.14 for
`flat` with the same choice of relays. But on `three-swarms.json` with two relays killed it gave 4.21 and 1.08 against
3.65 and 1.06. The measure is noisy, so connection pools grew and shrank, and each new connection overshoots and each
closed one loses what it had in flight. The figures for `priced` also had surplus connections retired faster, which that
script leaves out.

**Weights at the relays** would act at once and need no extra connections. We did not build them. A weight that every
hop can see marks a circuit, and one that can change on the way is a signal between two relays that collude.
