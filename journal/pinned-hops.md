# Choosing among one's own guards and lanes

## The problem

Three of a hidden connection's five relays are pinned for months: the reader's guard, and the seeder's lane. In traces of `evening` and
`wide`, 50-89% of the connections that a lane held back had a better lane at the same seeder, and 75-100% of those that a guard held back had a
better guard. Readers spread circuits by listed capacity alone. Seeders also went by the square of each lane's mean rate. After four large relays
had died in `evening`, lanes held back half of all connections.

**The decision:** a reader weighs its three guards, and a seeder its three lanes' middles, by [the class of load](free-hops.md) that each gave to its latest circuit.
Each class above the second lowest halves a relay's share, down to an eighth. By itself this takes about 2% off the mean ratio and 3-4% off p95, which is far less than we had hoped.

## The bound misled us

In the flow model, perfectly balanced lanes take a whole `wide` from 72% busy to 91%, so we expected most of that from a good choice of lane. But a
perfectly balanced *hop* may use any idle relay, and a fifth of all traffic can soak up all idle capacity, whichever hop it is. A seeder has three
lanes. With every relay's exact fair rate, for free, the choice among guards and lanes gains two or three points.

## Designs in the flow model

    git checkout ed1445a6 -- lab/experiments/flow_model && git apply lab/experiments/pinned_hops_model.patch
    python -m lab.experiments.flow_model --workloads evening,whole-wide,day today "lane_rates=1 guard_rates=1"

Cells are relays busy and p95 of time ÷ ideal, as means of 48 seeds, and of 12 for `day`. Rows that should be equal differ by up to 4% at p95.

**With blind free hops:**

| design | settings | `evening` | `whole-wide` | `day` |
|---|---|---|---|---|
| listed capacities only | `lane_own=0` | 83% 7.36 | 71% 4.85 | 81% 4.09 |
| before: seeders go by their own mean rates | | 83% 6.85 | 72% 4.65 | 81% 4.09 |
| *no new signal* | | | | |
| readers go by their own rates too | `guard_own=2` | 83% 6.54 | 72% 4.61 | 80% 4.13 |
| both go by their fastest connection | and `own_top=8` | 82% 6.84 | 72% 4.62 | 82% 4.08 |
| and know whether it queues at the pinned hop | `guard_own=2 lane_room=3 guard_room=3` | 83% 6.76 | 73% 4.54 | 82% 4.28 |
| only by whether it queues there | and `held_only=2` | 83% 6.99 | 73% 4.45 | 81% 4.01 |
| *a signal* | | | | |
| exact fair rates, for lanes | `lane_own=0 lane_rates=2` | 84% 6.19 | 73% 4.33 | 83% 3.90 |
| for guards | `guard_rates=1` | 84% 6.16 | 74% 4.31 | 83% 3.87 |
| for both | `lane_own=0 lane_rates=2 guard_rates=1` | 85% 5.85 | 75% 4.20 | 84% 3.78 |
| averaged over 30 s | and `promise_s=30` | 84% 5.80 | 74% 4.23 | 84% 3.83 |
| in noisy steps of four | and `class_step=4 class_noise=.5` | 85% 6.06 | 75% 4.25 | 84% 3.77 |
| told only after 300 chunks on a circuit | and `paid=300` | 84% 7.47 | 74% 4.32 | 83% 3.94 |

- **One's own connections say little.** Each runs at the worst of five relays. In simulated traces, where two guards' fair rates differed by half or more, the
  mean rates of a reader's connections named the better one 62% of the time. The fastest connection gave 63%, and queueing delay 53%. For lanes it was 71%, 73% and 54%.
- **Knowing where a connection queues does not help either.** We liked this design best, since a ping through the circuit's own queue tells a seeder that with no new
  signal. But a relay can be full without holding back *this* user, and leaving it then helps the others. And a download places most of its connections before it has any rates.
- **A class that must be earned with traffic** would cost an attacker more than a timed burst. It comes too late for the same reason, and a deserted lane brings no news.
- **Slow and coarse costs little.** The load of a pinned hop changes slowly.

**With full relays avoided as free hops, and a class of load in CREATED** (`refuse_below=1 meter=1`), on 96 seeds and 24:

| design | `evening` | `whole-wide` | `day` |
|---|---|---|---|
| the class is not heeded | 87% 5.64 | 77% 3.84 | 85% 3.82 |
| guards and lanes' middles, against the least loaded | 87% 5.37 | 78% 3.81 | 85% 3.69 |
| guards only | 88% 5.32 | 78% 3.82 | 86% 3.67 |
| both, and guards against the second least loaded | 87% 5.39 | 78% 3.76 | 85% 3.73 |
| the same, by the square of a guard's room | 87% 5.27 | 78% 3.81 | 85% 3.68 |
| the second row, with four lanes | 88% 4.76 | 79% 3.67 | 86% 3.66 |
| with six | 88% 4.59 | 80% 3.56 | 87% 3.66 |

Good free hops take more than half of what there was to gain. If a guard's own users count only as an average over 300 s, or not at all, about a quarter of the rest remains.

## With packets

    python -m lab.experiments.pinned_hops unaware lab simulate lab/benchmarks/workloads/small-evening.json --seed 1

These simulations ran on the first form of the class of load, which averaged a guard's own users over 10 s. Cells are relays busy, the mean ratio, and p95.

| | `small-evening`, seed 1 | 2 | 3 | `small-wide`, seed 1 | 2 | 3 |
|---|---|---|---|---|---|---|
| no classes at all (ed1445a6) | 71% 3.59 6.32 | 79% 3.27 6.62 | 69% 4.14 5.53 | 66% 3.56 4.96 | 76% 2.75 4.24 | 71% 2.68 4.80 |
| for free hops only (`unaware`) | 77% 3.33 6.95 | 79% 3.34 6.55 | 75% 3.97 5.33 | 75% 3.20 4.49 | 80% 2.76 4.65 | 71% 2.64 3.96 |
| **for guards and lanes too** | 77% 3.24 6.22 | 80% 3.28 6.26 | 75% 3.92 5.47 | 74% 3.21 4.71 | 80% 2.65 4.11 | 77% 2.51 4.04 |
| for free hops only, and guards by the reader's own rates (`own_rates`) | 75% 3.22 6.44 | 78% 3.27 6.21 | | 73% 3.31 4.41 | 80% 2.71 4.76 | |

The mean fell in five pairs of six, by 2.4% overall. p95 fell in three and rose in three, and fell by 3% overall, which is within the noise. With no signal, the mean fell in three pairs of four,
by 1% overall. So these few runs hardly separate the two designs, and the choice rests on the model too.

On quiet networks it costs nothing. At 5ae89866, on seed 1, `single-hidden` gave 1.060 and `single-public` 0.987 both with and without it, and `worst-links` 1.150 against 1.153.
None of these figures comes from real processes.

## What it tells an attacker

- **A seeder must not heed its guards' classes.** A peer sees the middle of each circuit that it asks for, and so can count the circuits on each lane. Anybody can poll
  every relay's class for two cells. A share that followed the guard's class, noise included, would match one candidate's record, with no download at all. This is by reasoning, and was not run.
- **A guard that claims to be idle** would get up to 80% of the circuits if guards were compared with the least loaded. They are compared with the second least loaded, so the liar
  gets as much as the best honest guard: a third if the honest ones are alike, and at most 47%, at equal capacities. That cost nothing in the model.
  With a real reader, on six seeds of 150 connections, such a liar got 38% of the circuits and at worst 49%, against 31% before.
- No class brings in a reserve, a spare or a new middle.

## After many relays die

We traced two simulated `evening`s. Stand-in lanes carried connections 6-10 s after the deaths, as a rule. A seeder that had lost most of its six lanes waited 16-22 s for the third, which only a
new list can bring. Once the throttled relays had recovered, a seeder's lanes mostly ran at about the same rate, so the existing rule had done its work. What remained was that up to five
seeders had drawn the same relay. Each such lane also left its other relay idle.

| cure, on 48 seeds | `evening` | guards that a seeder used | `whole-wide` | `day` |
|---|---|---|---|---|
| none, with guards by class | 87% 5.36 | 4.1 | 77% 3.83 | 86% 3.58 |
| a reserve stands in for a lane under 10 cells a second (`rest_below=10`) | 88% 5.39 | 4.6 | 77% 3.83 | 86% 3.58 |
| under 20, and 0.6 of the best lane | 88% 5.17 | 5.0 | 77% 3.83 | 86% 3.59 |
| under 100, and 0.4 of the best | 88% 5.24 | 5.4 | 77% 3.91 | 85% 3.64 |
| no two of a seeder's lanes share a relay (`distinct=1`) | 87% 5.21 | | 78% 3.87 | 85% 3.63 |
| the fastest guard gets the fastest middle (`sorted_lanes=1`) | 88% 5.43 | 4.0 | 77% 3.88 | 85% 3.65 |
| readers know each seeder's best lane (`peer_lanes=1`) | 88% 5.38 | | 77% 4.00 | 86% 3.64 |
| guards and middles come from more of the relays | 88% 5.06 | 3.9 | 77% 3.94 | 85% 3.76 |
| they are drawn by capacity to the power 0.7 | 87% 5.33 | 3.9 | 76% 4.14 | 85% 3.70 |
| no lanes, but any of eight middles | 89% 5.28 | 4.0 | 79% 3.72 | 86% 3.68 |

None is clearly beyond the noise. **Only more guards at once help:** four lanes take 11% off the evening's p95, and six 15%. But a seeder's chance of using a hostile guard grows in proportion, and
a search through *k* guards' candidates ends after about 1 / (*k* + 1) of them. So three stay.

With packets, and on one seed, six lanes gained more than in the model. We therefore built a narrower form, `lab/experiments/reserve_lanes.patch`. A seeder uses all the working lanes of its sample, but only while the
signed list has lost a fifth of its recent capacity, and its lanes carry 24 circuits. Cells are relays busy, the mean ratio and p95:

| | `small-evening`, seed 1 | 2 | `small-wide`, seed 1 |
|---|---|---|---|
| three lanes | 77% 3.24 6.22 | 80% 3.28 6.26 | 74% 3.21 4.71 |
| always six (`six_lanes`) | 75% 2.76 4.16 | | 81% 2.97 4.01 |
| the reserves too, after the deaths | 77% 3.37 6.91 | 78% 3.30 7.01 | |

It gained nothing. On seed 1 the rule took effect, but the two busy seeders had only four and five lanes left. In these runs a stalled build also counted as 24 circuits, which the patch corrects.
It fails on safety too, by reasoning. A peer can supply the circuits, so in any natural shortage it reaches the reserves without a flood. And one operator who lists a quarter more capacity, and then withdraws it,
does that to every seeder at once.

Each new guard is a chance for an attacker, so a user whose [guards and spares are all dead](bugs/dead_guards_and_spares_stop_a_download.md) still waits.

## The two sides

[On many machines](where-the-time-goes.md), small `seed` relays were 94% busy and small `download` ones 72%. The model of that population shows the same, on one seed:

| | small `seed` relays | small `download` relays | all | p95 |
|---|---|---|---|---|
| before | 98% | 83% | 92% | 2.06 |
| rendezvous points on the `seed` side are drawn by plain capacity (`public_plain=1`) | 95% | 79% | 91% | 2.10 |
| hidden seeders are always met on either side (`hidden_rendezvous=1`) | 97% | 89% | 92% | 2.05 |
| free hops avoid full relays | 97% | 92% | 94% | 1.99 |

So the weights are not the cause. Once a reader knows a public seeder, it puts all its rendezvous points on the `seed` side, even those for hidden seeders. Mending that
evens the sides a little and gains no time, here or on `evening` and `day`. Avoiding full relays does both, so nothing else was changed.
