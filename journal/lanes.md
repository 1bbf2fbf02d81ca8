# Lanes: showing each guard through one middle

## The problem

A seeder used to combine any of its three guards with any of eight lasting middles. A peer chooses the last hop, so it
sees the middle, and can measure the round trip and the loss behind it. That gave eight equations with one unknown, the
guard. [We patched one measurable thing after another](side-channels.md), and adapted attacks still named a guard in
minutes: padding fails on long links and under a flood of handshakes, and nothing can pad loss.

A **lane** is a guard with one lasting middle of its own. One equation with one unknown says almost nothing, whatever is
measured. Four more rules keep it to one equation:

| rule | the attack that it stops |
|---|---|
| A middle is replaced only because of the list, and is waited for a day while three other lanes are left | Each new middle is another equation. A peer knows the middles, and can flood one off the list in two minutes |
| The seeder adds a secret delay of 0-220 ms, drawn with the middle, half each way | Comparing a lane's round trip before and after churn has replaced its middle |
| A peer's circuit takes only a warm lane, and a guard's handshake with the middle lasts while the seeder keeps coming | Timing that handshake, which crosses the guard's link to the middle alone |
| Guards and seeders never answer a stray cell, and send DESTROY three times | Timing that answer (`stray_cells`) |

## Choices

**Stand-in lanes.** Each of the six guards in the sample has its lane, and the first three that work are in use. A spare
middle for each guard would expose fewer guards, but a flood of the first middle would then yield a second equation at will.

We first meant to rest a lane whenever a guard blamed its middle. But a last hop can cause that: it answers and destroys at
once, and whenever the answer is lost, the guard reports a dead middle. So such a failure only makes the lane a suspect, and
the seeder tests it with a last hop of its own choice. The same tests keep idle lanes warm, so no standing circuit is needed.

**Where the delay is added.** A guard could add it, as it adds padding, but only after a change to the wire that earlier
relays would refuse. Adding all of it to incoming cells would be simplest, since the seeder makes a cell only when it can
leave. But a peer can send an introduction down one lane and watch the circuit come up another, and so compare one-way
times. So outgoing cells wait too, after the uplink's shaper.

**Spreading circuits.** A lane is as slow as its slower relay, so middles are drawn from fast relays, and circuits are
spread by the smaller capacity. Using the guard's exact capacity would have been a new leak: a peer can open hundreds of
circuits, count them by middle, and look the ratio up in the list. So a lane keeps its guard's capacity rounded to a power
of two, as it was when the middle was drawn.

**What stays.** Downloaders draw a fresh middle for each circuit, so they still need padding, and the count of path bias.
Seeders use neither.

The listed capacities say nothing of load. A downloader replaces its slowest connections, and a seeder that balanced by count
put each replacement on the lane that had just been emptied. So a lane's share also goes with the square of the rate that its
circuits have lately carried. Our first version took the congestion controllers' rates, and forgot a lane's rate with its last
circuit, which made the worst lane look the best.

## Cost

In the simulator, the 95th percentile of time over ideal time:

    python -m lab simulate yardstick/workloads/storm.json --scale 0.15 --seed N

| | `storm`, mean of seeds 1 to 7 | `peak`, seeds 1 and 2 | `swarm`, seed 1 |
|---|---|---|---|
| eight middles and padding (c5145e2) | 0.90 | 3.52, 3.20 | 1.24 |
| lanes, spread by listed capacity (as at fdc1087) | 0.94 | 3.99, 3.76 | |
| and by measured rates (as at be47775) | 0.90 | | 1.69 |

On `peak` and `swarm` the fastest relays stood half idle. A lane gives a relay only as much as its partner can carry, but the weights
still expected it to do duty in proportion to the square of its capacity, and so kept other circuits away from it.

### With and without lanes, on one commit

These runs are from 82730cb. The switch `seeders-without-lanes` restores eight padded middles, and `lanes` gives readers lanes too.

    python -m lab.experiments.downloader_paths.speed yardstick/workloads/peak.json --scale 0.1 --seeds 1 2 3 --middles fresh lanes seeders-without-lanes
    yardstick/judge.py run WORKLOAD --seed N --command "python -m lab.experiments.downloader_paths.under fresh lanternfish"

| p95 for seeds 1, 2 and 3 | no lanes | seeders' lanes, as shipped | readers' lanes too |
|---|---|---|---|
| simulator: `peak` at 0.1 | 4.96, 3.62, 3.95 | 4.70, 4.60, 4.92 (+14%) | 5.32, 4.31, 4.75 (+1% more) |
| simulator: `swarm` at 0.07 | | 1.90, 2.07, 2.51 | 1.96, 2.15, 2.40 (+1%) |
| simulator: `storm` at 0.15 | | 0.84, 0.86, 0.99 | 0.98, 1.00, 0.96 (+9%) |
| judge: `storm`, at a load of 13-19 on 8 cores | 0.80, 0.75, 0.86 | 0.86, 0.76, 0.86 (+3%) | |
| judge: `peak` at 3f85e29, at a load of 46-74 on 32 cores | 2.36, 2.14, 2.62 | 2.34, 2.11, 2.67 (+0%) | |
| judge: `storm`, beside those runs | 0.86, 0.78, 0.87 | 0.90, 0.77, 0.84 (-1%) | |
| judge: `single-hidden` | | 1.071, 1.070, 1.069 | |

The machines were overloaded for the judge's runs of `peak` and `storm`, so those rows are only hints. We have no figures
from the judge for `swarm`. The target of 5% is therefore not shown to be met.

We expected lanes to lose by sitting on slow relays, but the flow model shows no cost on `peak` or `swarm`. In the simulator the two fastest
relays were a quarter idle instead. The weights kept a fifth of all traffic free for lanes' middles, which carried about half of that, because public
seeders have no lanes and a lane fills only its slower relay. We now keep a tenth. From 40 to 88 s into `peak`, the relays were this busy:

| capacity kept for lanes' middles | seeds 1, 2 and 3 |
|---|---|
| a fifth | 85%, 83%, 86% |
| **a tenth** | 88%, 88%, 89% |
| none | 90%, 86%, 88% |
| no lanes | 91%, 91%, 90% |

**Readers' lanes stay an experiment.** Their mean cost is just within 10%, but two of three seeds of `storm` cost 16%, and the judge has not
measured them. The experiment also serves only one download at a time, and lanes would leave relays behind NAT without work. So padding and the count
of path bias stay.

## What reviewers achieved

[The threat model](../docs/threat-model.md#a-peer-who-also-runs-a-relay) has the figures, and says which of these are still open. We had assumed
that one middle for each guard removed the whole class. It removes triangulation. But any state that a relay keeps **for each neighbour**, and that a
stranger can both change and read, still names the guard behind one middle, because the stranger can ask through every candidate.

| attack | its cause | the remedy, and its price |
|---|---|---|
| `stray_answers` | Each link had half of a middle's ration of answers to stray cells | One ration for all links. Users' strays get no answer, and three DESTROYs instead |
| A full table | Only neighbours that held many hops were refused | Treat relays alike unless one holds a quarter of the table. Idle circuits could then shut out new ones, so [those now give way](#idle-circuits-in-a-full-table) |
| An idle link | A circuit that ended at once renewed a user's handshake, but not the link, whose closing then showed its last use | Renew the link too. A link that is closed to make room can still show this |
| The common ration | It showed for how long a guard's cells kept coming after a DESTROY | Give each closed hop a few answers of its own |
| The stable relays | The pool's capacity jumped when stability ceased to count, and that looked like returning capacity | Go by the capacity of all relays |
| A guard times the ring | Delay and padding lie before the middle, so the guard sees the distance from the middle to each replica | [None](#a-guard-that-names-the-collection) |
| `anchor_round_trips` | Behind one guard only a few dozen relays behind NAT can be the middle, and the list says which | [A secret delay for each circuit](#round-trips-through-relays-behind-nat), which only slows the attack |

    python -m tests.attackers.side_channels anchor_round_trips --relays 3000 --outbound 900 --downloader --seeds 10 --seconds 600

That run was at 15b7a45. With 3,000 relays behind NAT and half the time, the attack won neither of two runs.

A third review got round two of those remedies, each time through another table that a stranger can both change and read.

| attack | its cause | the remedy, and its price |
|---|---|---|
| A full table of links | A middle closed every idle link to make room, but never the lane's. Renewing a link had stopped only its timeout | Protect each listed relay's newest link. With 3,000 relays, those can take 3,000 of a relay's 4,704 places |
| The limit on repeated CREATEs | A guard's copy reaches the middle only if it left before the answer arrived, and it then spent a limit that anybody can count | The first two copies after the answer are free, so a flood gets up to two more cells for each handshake |

Among 680 candidates, four rounds of the first attack had left about 25. They now left 677 on one seed, and 382 on a seed with a slow middle, where
536 were left with no flood of links at all. The second had measured the link to within 12 ms, and was now wrong by over 100 ms on three seeds of three.

### Idle circuits in a full table

Once a full table treated all relays alike, it refused them all alike. An attacker could fill a relay's 6,144 places through four neighbours, and
keep them with one cell on each circuit every 90 s: 0.7 Mbit/s, whatever the relay's speed. Any remedy must ignore which neighbour a circuit
came from, or the leak returns.

| option | what it leaves |
|---|---|
| Evict the newest circuit, or a random one | A flood of new circuits ends honest downloads. Not built |
| Evict the circuit that has been idle for longest, however briefly | New circuits always get in, but a flood can turn a fast relay's table over in five seconds, and so end introduction circuits. Not built |
| **The same, but only if it has been idle for 12 s** | Keeping the table closed takes 512 cells a second, or 5 Mbit/s |

We had assumed that introduction circuits were never idle for so long. But one that kept receiving introductions never pinged, and was evicted. A circuit
now pings when either end has been silent.

Twelve seconds is just above a connection's keepalive. The figures are calculations. A higher price would gain little, because exceeding a relay's
common limit on handshakes also shuts out new circuits, and takes 9% of its uplink. That is the cheaper attack on any relay under 57 Mbit/s.

### A guard that names the collection

A guard sees past a lane's delay and past its own padding, so it can time the link from the middle to each ring relay. Each collection of a
catalogue predicts four such round trips. The simplest remedy is to have the middle pad that link, as a guard pads the link before it.
We tried it by patching the middles, and then asked what else the guard could do.

    python -m tests.attackers.side_channels.guard_names_collection timing [--padded-middles]
    python -m tests.attackers.side_channels.guard_names_collection probing --padded-middles

| seeders' guards that had the collection among their best three, seeds 1 to 5 | as built | with padded middles |
|---|---|---|
| timing, among 2,000 collections | 11 of 15 | 0 of 15 |
| probing, among 100 collections | not run | 14 of 15 |

Padding stops the timing. But a guard that has the links can ask each collection's seeders for connections, and watch whether its user builds
circuits. That is easier than the timing, since it needs no table of round trips, and it looks like any other download. Only cover traffic could
hide it. By our reading, even a guard that sends nothing has other clues: a reader's bytes approach the collection's size, and a seeder's
announcements double around the collection's own midnight.

So we did not build the padding. It would need a new protocol number, would add 110 ms on average to every lookup and introduction, and would let
us promise nothing more. The threat model says instead that a guard which has the link can learn the collection.

### Round trips through relays behind NAT

A seeder knows each connection's rendezvous point and round trip. Behind one guard only a few dozen outbound-only relays can be the middle, so each
candidate guard predicts a few dozen round trips, and only a true guard's predictions keep coming true.

**The reader now pads these circuits to the longest round trip,** which is the second option below. In `tests/directory/test_outbound.py`, the middle half of 27 such
circuits lay between 540 and 590 ms beyond the guard. What spread remains is the error of the hops' handshakes. The rest of this section is about the random delay that came first.

| option | why not |
|---|---|
| The guard pads its link to the middle | The middle's link to the rendezvous point still identifies the middles, and so the guard |
| The reader pads every such circuit to the longest possible round trip | This would close the leak, but adds 220 ms on average, and fails on links longer than we design for |
| Only a download's first few dozen circuits use these relays | Long downloads would leave their capacity idle |
| Ten times as many anchors | Ten times as many standing links on home lines, to slow the attack by about as much as the delay does |
| **A secret delay of 0-220 ms for each circuit** | Chosen at first. It reuses the lanes' delay line, and changes nothing on the wire |

The delay blurs the predictions, and the attacker makes up for that with more connections. So the leak is slowed, and not closed. In a model where
the attacker also knows the reader's round trips to its guards, these many runs of 20 had a true guard among the best three:

    python -m lab.experiments.outbound_delay

| secret delay | after 125 connections | 250 | 500 | 1,000 | 2,000 | 4,000 |
|---|---|---|---|---|---|---|
| none | 19 | 20 | 20 | 20 | 20 | 20 |
| 0-60 ms | 6 | 14 | 18 | 20 | 20 | 20 |
| **0-220 ms** | 1 | 1 | 4 | 12 | 17 | 20 |

A download makes some 800 circuits an hour, so this attack is now about as slow as waiting to be drawn as a middle, which needs one relay.

On production code the attack gets 110 to 250 connections in ten minutes. Without the delay it won 2 runs of 10, and the true guards' mean place was
0.21, where 0 is first and chance gives 0.5. It had won 9 of 10 at 15b7a45, and we did not find out which change weakened it. With the delay, and
allowing for it, the attack won none, and the mean place was 0.48.

    python -m tests.attackers.side_channels anchor_round_trips --relays 3000 --outbound 900 --downloader --seeds 10 --seconds 600 [--without-fix]

The delay applies only where relays behind NAT are in use. On `home-relays` its cost is too small to measure. Over eleven seeds the median time rose by
0.4% on average and the 95th percentile by 0.8%, with standard errors of 1.2 and 2.2 points. The first four seeds that finished had suggested 6%.

    python -m lab.benchmarks.defences yardstick/workloads/home-relays.json --scale 0.3 --seeds 1 2 3 4 5 6 7 8 9 10 11 --without nothing outbound-delay

| time over ideal time | seed 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| p50, with the delay | 1.92 | 1.92 | 2.09 | 2.09 | 2.03 | 2.09 | 1.85 | 1.79 | 1.74 | 2.07 | 1.91 |
| p50, without | 1.91 | 1.77 | 2.11 | 1.96 | 2.02 | 2.19 | 1.82 | 1.87 | 1.80 | 2.05 | 1.94 |
| p95, with the delay | 2.93 | 2.76 | 3.99 | 2.83 | 2.83 | 3.36 | 2.85 | 2.58 | 2.59 | 2.57 | 2.73 |
| p95, without | 2.67 | 2.54 | 4.60 | 3.05 | 2.79 | 3.19 | 2.97 | 2.60 | 2.41 | 2.55 | 2.62 |

The attacks in the last two sections were run at 0dafd19. The model and the cost were measured on 283a40c with the same changes applied.

## Becoming the guard

    python -m tests.attackers.becoming_a_guard --seeders 8000 [--stable-after-days 0 4 14]

The part of hidden seeders that use one relay of 150 Mbit/s as a guard within 30 days. The relay never leaves.

| rules | half of the capacity leaves at 0.1% an hour, half at 9.9% | all at 5% an hour, for good |
|---|---|---|
| any relay may be a guard | 7.8% | 52% |
| after four days of service | 7.5% | 100% |
| after fourteen | 10.3% | |
| **after four, unless such relays hold under a tenth of the capacity; and one address counts for 80 Mbit/s at most** | **4.8%** | **40%** |
| the same, with no service needed | 4.9% | |
| the same, after fourteen days | 5.7% | |

The first three rows are from fdc1087, and the others from 1072316. Each has an error of 0.2 to 1.2 points.

We expected long service to be the main defence, and it is none against this attacker. It spares a seeder some draws, but it
also removes honest rivals from each draw, while the attacker's relay qualifies as soon as anybody's. Where no honest relay
lasts, it hands the attacker every seeder. We keep four days, because that makes an attacker wait and spares users guards that
vanish. We added no higher rank.

The limit for one address is what moved the figure, and it is a price, not a barrier: two addresses with 75 Mbit/s each get
about as much as the one relay did before. It costs little, since a lane is seldom faster than that.

A stand-in for an absent middle adds about one guard to the five that a seeder uses in a month. Running on two lanes meanwhile
would save that, but would let a peer take a third of a seeder's capacity by flooding one relay.

### Vouching for guards

A federation of archives knows its members, as Tor does not. Its authorities could flag the relays that a member vouches for, and
seeders could draw only those.

| for | against |
|---|---|
| It is the only rule that keeps a patient stranger out, since service and bandwidth can be bought | A few dozen guards are a short list of machines to watch or seize, and to flood in turn: `choke` would take seconds |
| Members' relays last, so there would be few draws | A member that is hostile or broken into gets a far larger share than any one relay does now |
| It needs only a flag, which old releases ignore | Every byte from a hidden seeder crosses a guard, so members would need a fifth of the network's capacity |
| | The people who vouch are the ones whom a seeder may be hiding from, and they can be compelled |
| | Seeders who opt in can be told from the others by their guards |

We did not build it. It pays only where members can run a few hundred guards between them, and then it should be the
federation's choice for all seeders, and not each seeder's. Until then, a federation does most for its seeders by running
many relays that last, which dilutes an attacker in every draw.

## Drawing again when capacity has returned

If the fast relays die and come back under new keys, users keep the slow guards that they took meanwhile, for months. So a
guard or middle is drawn again once its pool has twice the capacity that it had at the draw. The rule reads only the list,
and spends the usual budget of draws. At first it went by the pool's lowest capacity since the draw, and [one fast relay could then replace everybody's guards each night](bugs/one_fast_relays_restarts_replace_everybodys_guards.md).

## Replayed first messages

A guard could keep a CREATE, deliver it again days later, and see from the tallies which collection gained a seeder or
readers (`replayed_create`).

| option | why not |
|---|---|
| Remember every CREATE for the life of the onion key | Ten days of a flood fit no table. And a guard can withhold a CREATE, so that the late copy is the first |
| A timestamp in the request | It shows the user's clock, which links its circuits, and leaves a window as wide as clocks may be wrong |
| **Act at the circuit's first authenticated cell** | Chosen. An announcement takes one more round trip, and so do a lookup's pages after the first |

INTRODUCE, WAIT and JOIN still act at once, since a round trip there would delay every connection. A replayed WAIT or JOIN
concerns only whoever knows its cookie. A replayed INTRODUCE takes one place in the introduction point's queue for a moment,
and is then dropped by the seeder, which remembers its last 32,768 introductions.
