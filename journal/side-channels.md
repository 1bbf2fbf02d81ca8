# Side channels that give a guard away

A peer with a link and one relay sees a hidden seeder's middles within seconds, by naming its relay as the
rendezvous point. At 79e9ced three attacks led on from there to the guards, in 79 to 156 s. Each read something that
was there for speed: links that stay open, and the round trip and the load that CREATED reported.

A seeder can do the same to a downloader, by choosing its own relay as an introduction point. Fresh middles
are no protection: each one is a new measurement of the same three guards.

Seeders have since moved to [lanes](lanes.md), because the fixes below did not hold against adapted attacks. Downloaders
still rely on them.

The attacks are in `tests/attackers/side_channels`, and their results in
[the threat model](../docs/threat-model.md#a-peer-who-also-runs-a-relay).

## Warm links

A build is one round trip quicker if the guard already has a link to the middle. Only the last option was built; the
figures for the others are calculations, for 3,000 relays, of which about 1,360 can be guards.

| option | what it costs | what it leaves |
|---|---|---|
| Keep a link from every guard to every relay | 4 million links. A guard holds 12 MB of them, makes 3,000 handshakes at each start, and sends 100 kbit/s to keep them. No simulator holds that network | a link that is stale after a restart |
| The same, from `seed` guards to 500 lasting middles | 340,000 links, and fewer relays to draw middles from | downloaders, whose middles are any relay |
| Wait for the link's known round trip before extending | nothing on the wire | a real handshake is slower under loss, and by a whole round trip once a flood makes the middle ask for cookies |
| A link for each user | a link's memory for almost every circuit, and the middle learns which circuits are one user's | |
| **A real handshake for each user and middle, thrown away if the link exists** | four datagrams and a round trip, once in four minutes for each pair | which relays a *middle* has lately extended to |

The last makes every link look cold to whoever has not used it, which is what most links of a large network are anyway.

The first idea for the rule was "a handshake for each neighbour", at every hop. That makes a new leak: a middle would
remember that *this guard* had been to the attacker's relay, and the attacker could ask through each guard in turn. So a
middle keeps one record for everybody, apart from those that it keeps as a guard.

## Round trips

Taking the round trip out of CREATED is not enough, since anybody can measure it. The attack is simply given the true
values.

| option | why not |
|---|---|
| The seeder adds a secret delay, fixed for each guard and middle | Noise hides little until it is as wide as the signal, 220 ms, and then costs as much as padding does. It still leaves half a nat for each middle, by calculation, and a downloader has hundreds of middles |
| The user pads to a constant | It learns the distance only after its CREATE has been timed. And a user makes a cell only when it can leave, so it can easily delay only what it receives, which shows in one-way times |
| The guard pads to the longest of its own links | Free on an even network. But an attacker with a slow relay could then move one guard's target, and watch whether the victim's round trip follows |
| **The guard pads to 300 ms** | Chosen. It adds 110 ms on average, and nothing to the slowest paths |

Only circuits whose middle a stranger can see at will are padded: a seeder's, and a downloader's introductions. A
downloader's own rendezvous point is the attacker's no more often than its middle is, and a middle sees the guard
outright.

The guard measures the link by that user's own handshake. The link's running estimate is a few milliseconds sharper when
others are using it, so padding by it would have brought the first leak back. So would reporting it in CREATED. A padded
circuit's guard reports the padded value, since a seeder starts each connection from the sum of the reports, and its
first cells tell that to the downloader.

## Cost

Time over ideal time, in the simulator at d06a006:

    python -m lab.benchmarks.defences yardstick/workloads/single-hidden.json --scale 1 --seeds 1 2 3 --without nothing padding timing

| | seed 1 | 2 | 3 |
|---|---|---|---|
| as built | 1.071 | 1.072 | 1.068 |
| without padding | 1.064 | 1.068 | 1.065 |
| without padding or the extra handshakes | 1.060 | 1.070 | 1.067 |

Padding costs about 0.4%, and the handshakes less than three seeds can show. The simulator does not count their
processor time.

Short downloads pay more, since more of their time is round trips. For 15 MB from a hidden seeder
(`lab/benchmarks/workloads/short.json`, seeds 1 to 8, at 80f2549) the mean was 0.880 against 0.847, or 3.8% more. Single
seeds lay between 1% less and 8% more.

## Adapting the attacks

Five attacks were then aimed at the fixes themselves, and at the other things that a stranger can measure. The threat
model has their results.

**Refusals.** A relay divided its handshakes for other relays evenly among those that were active. One circuit through
each of 900 relays made every part so small that a single circuit used it up for some ten seconds. The middle then
refused exactly the relays that had just been there, and a true guard ranked first of about 680 in five runs of five.

| option | what it leaves |
|---|---|
| Allow each relay a burst of several circuits | the attacker spends the burst first. Not built |
| One limit for all relays, and no parts | one flooding relay shuts out the others. Not built |
| **Four parts at most, under one limit that refuses all alike** | six relays' floods shut out the others, and a few candidates at a time can still be tested |

Overload does not reach either limit:
`python -m lab.benchmarks.population.recovery --relays 300 --downloads 60 --shards 1` printed the same goodput and
refusals with the change and without it. Users' handshakes are still divided evenly, since that is what keeps ten
addresses from shutting a guard. `spare_handshakes` reads that division.

**Padding.** A guard padded by the time that its whole handshake took, and 3 Mbit/s of HELLOs doubles that by making the
middle ask for cookies. Now the first answer ends the measurement, even if it is a COOKIE. That only raises the price
about sevenfold: a heavier flood makes the guard repeat its HELLO, which looks like a long link. Neither remedy that we
thought of was built:

- Timing from the latest HELLO would pad every link of over 350 ms to 650, and a flood that fills the middle's downlink
  would still work.
- Padding by the link's own estimate would show again which links were open, to whoever slows the handshake.

In both, the first circuit still waits for the real handshake, and that can be timed.

**Path bias.** A guard that destroyed nine in ten circuits after they opened went from 30-35% of the attempts to 61-69%
(`late_failures`), because the guard with the fewest open circuits gets the next. Counting every such circuit as a
failure would catch it. But a peer can destroy circuits too, and can tell a user's guards apart by their round trips. In
`test_late_failures.py`'s run with a hostile seeder, the guard that it picks on gets 48% of the attempts if cuts are
ignored, and 23%, with a false warning, if they are all blamed on the guard.

So only a spare is blamed, as no peer knows of it: the guard then gets 1-11%, and the user is warned. That alone would
teach a guard to wait for the first data. So any other cut circuit keeps its place at its guard. We cannot know when we
would have closed it, so whenever we close one of our n open circuits, kept places shrink by 1/n. Lookups are left out
of that, and a place counts only for the life that its circuit had left. The patient guard then gets 27-34%. (At first n
included the circuits that were being built, which charged a cut circuit twice for its build, and let a peer move five
points of the attempts off a guard. It is now under three.) Keeping places for spares too was a mistake: the guard got
too few circuits to be judged, and one run in ten gave no warning.

Warning of a patient guard, or covering a seeder's guards, needs a close that the last hop authenticates, which is a
change to the wire.

## One relay that knows both users

The audit counted by role, and so missed that a downloader who also seeds has `seed` guards, one of which could be the
rendezvous point that a public seeder goes straight to. Among 3,000 relays that was 6% of such downloads with ten
connections (`python -m tests.attackers.side_channels.both_addresses`). Now the downloader avoids them, does not use a
spare circuit that ends at one, and closes a connection whose rendezvous point becomes one.

Avoiding all six members of the sample, whether or not the user seeds, would need no closing. But it would halve the
rendezvous points of a network of two dozen relays, and leave none in one of twelve.
