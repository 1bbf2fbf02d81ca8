# A twentieth of the peak

## The question

Do the gains that the judge showed hold at real speeds and sizes? These are turns at the guards, redrawn free hops, the shaper's
catch-up, trains and the new number of connections. One machine cannot say. `peak` fills 32 cores with 30 relays, and its
downloads end within minutes, before relays' use has begun to fall. A twentieth of the network is the smallest that has 500
downloads, and so a steady p95. It needs 160 cores for half an hour.

fc2e646a gave 1.80 / 2.33 on seed 1, with relays 82% busy. The target is 1.55 / 2.0, a worst ratio of 4, and 92%.

## The first run

12384000 ran on 20 virtual machines of 8 cores, with a 1,500-byte MTU, in 86 core-hours. All 109 GB were identical to the originals.

    lab population 1 --network-part 0.05 > twentieth.json
    lab machine twentieth.json --seed 1 --warmup 90 --linger 30 ...

It gave **1.79 / 2.17, and 2.65 at worst.** Relays were 87% busy, and sent 6.07 bytes for each verified one. The shaper and grants now cost only
2.4 points. The median did not move, because equal downloads share the relays almost equally, and so all end late together.

## Why relays' use falls

We had suspected grants, the limit of 32 middles and the order of downloads. But the traffic fell in steps, and each step was a large relay's
death. The workload replaces one relay a minute with a new key. These are the percentages of some relays' uplinks that were used, in each two minutes:

| side and Mbit/s | back at | from 120 s | 240 | 360 | 480 | 600 | 720 | 840 | 960 | 1,080 |
|---|---|---|---|---|---|---|---|---|---|---|
| `seed`, 133 | never left | 97 | 97 | 97 | 97 | 97 | 97 | 97 | 97 | 97 |
| `seed`, 138 | 720 s | 97 | 97 | 97 | 97 | 0 | 11 | 25 | 29 | 24 |
| `download`, 132 | 660 s | 95 | 97 | 97 | 48 | 1 | 9 | 12 | 15 | 20 |
| `seed`, 48 | 360 s | 95 | 0 | 1 | 3 | 10 | 14 | 17 | 18 | 22 |

In seconds 720-1,200, such newcomers made up 9.8 of the 17.6 idle points. **The weights took every fast, stable relay to carry its share of guards and lanes,**
and left it a quarter of its capacity for free hops. But users had drawn their guards long before.

A testing network calls a relay stable at once, which makes this quick to see. A real one waits four days, and then makes the same mistake for months.

| option | |
|---|---|
| Make testing networks wait too. | It would cure the measurement, and no real network. |
| Draw free hops by plain capacity, and leave the rest to redraws. | [It lost](free-hops.md#packets), because most large relays are full. |
| Relays report their use or their number of users, and the list carries it. | A liar gains weight, and the list would show what each guard's users do. |
| Users take newcomers as guards sooner. | Each new draw is a chance for an attacker. |
| **The list dates each newcomer, and its expected duty grows with its age.** | Chosen. Tor's GuardFraction has the same aim. It reveals nothing that earlier lists did not. |

Where users draw at a steady pace, duty grows in proportion to age. Where they came in a rush, it does not grow at all. We square the age, which lies between the two.
A newcomer's weight as a free hop is at most its capacity, which an attacker already gets by never letting a key become stable.

**The second question** is whether newcomers now fill. That needs downloads that outlast several replacements, among enough relays that one is a small part, and so the same twentieth.

## The second run

It was a0d19d2b with that change. Its readers also [stay at a public seeder](waste.md) that is briefly full, so only the figures of single relays show this change alone. It gave **1.74 / 2.12, and 3.54 at worst,** with relays 88% busy and 6.12 relayed
bytes, in 74 core-hours. These machines were slower: relays spent 378 processor seconds on a GB, against 313. Measured from outside, the median machine was 70% busy, and the busiest 80%.

| side and Mbit/s | back at | from 120 s | 240 | 360 | 480 | 600 | 720 | 840 | 960 | 1,080 |
|---|---|---|---|---|---|---|---|---|---|---|
| `seed`, 138 | 720 s | 94 | 96 | 97 | 94 | 0 | 37 | 78 | 67 | 59 |
| `download`, 132 | 660 s | 90 | 95 | 93 | 46 | 3 | 30 | 36 | 39 | 46 |
| `seed`, 48 | 360 s | 97 | 0 | 49 | 92 | 89 | 82 | 58 | 61 | 47 |

Newcomers' idle points fell from 9.8 to 5.8, but the other relays' rose from 7.8 to 10.0. So **the network gained about two points, and not the four that newcomers did.** Two things
hold them back. Those on the `download` side stop near half, as if they were drawn as rendezvous points but not as middles, which the limit of 32 middles would explain. And in so young a network the expected duty
soon grows, while the true one does not.

**The third question** is what [pooling](pooling.md), the larger chunk and the relays' smaller margin add, and above all whether weights lower the median.

## The third run

f0f81d4f gave **1.62 / 2.00, and 4.45 at worst,** in 72 core-hours. Relays were 90% busy from start to end, and sent 6.03 bytes for each verified one.
Newcomers made up 4.3 idle points, and all others 6.3. The three changes ran only together.

| seed 1 | p50 | p95 | worst | relays busy | relayed bytes | public share | relays' processor seconds for a GB |
|---|---|---|---|---|---|---|---|
| fc2e646a | 1.80 | 2.33 | 8.3 | 82% | 6.16 | 23% | 327 |
| the first run | 1.79 | 2.17 | 2.65 | 87% | 6.07 | 24% | 313 |
| the second | 1.74 | 2.12 | 3.54 | 88% | 6.12 | 23% | 378 |
| the third | 1.62 | 2.00 | 4.45 | 90% | 6.03 | 24% | 372 |

Each is one run, on other machines. What remains:

- **The worst ratio is one download,** an early arrival whose ideal was 79 s. The next is below 2.3. It took 156 s in the first run and 353 s in the third.
- **Public lines idle at the end.** Readers who have a public seeder are done by 1,025 s at p95, having taken over a third of their bytes from hidden ones. Those lines could give
  about 31% of all bytes, which would save relays 3.5%. It would also delay the readers who now make the median.
- **Large `download` relays fell from 93% busy to 80%** in seconds 300-600, while small ones rose from 79% to 88%. That is not traced.
- **The lab's `lateness` rose from 0.008 to 0.077.** Slow readers now rest for 80 ms, and the lab emulates links inside each node's loop, so it may delay their datagrams.
  That is not confirmed.
- The largest client grew from 120 MiB to 139.

We chose the rule for newcomers after looking at seed 1. **The last question** is therefore whether the figures hold on a seed that nobody has seen.

## The fourth run

e260caef on seed 7305 gave **1.68 / 2.04, and 4.69 at worst,** with relays 89% busy and 6.02 relayed bytes, in 72 core-hours. All 110 GB were identical to the originals.
No earlier commit ran on that seed. So p95 is at the target on one seed and 2% above it on the other, and the median, the worst ratio and relays' use miss on both.

In the third run the lab's emulated links had passed for stamped ones, so its readers rested without usable stamps. This run has that mended. Its `lateness` was 0.03,
and large `download` relays were 91% busy in seconds 300-600.

## The fifth run

The size rule has changed since, in [the number of paths](whole-day.md) and [after losses](disaster.md), so the question was asked again. 6f61e42e on seed 7457 gave **1.70 / 2.19, and 4.18 at worst,** with relays 87% busy and
6.14 relayed bytes. All 109 GB were identical to the originals. **That misses all four targets, and its p95 is the worst since fc2e646a.** No other commit ran on that seed, so we cannot say whether the code is the cause.

- **Two of the 20 machines were short of processor time,** although from outside the median was 66% busy and the busiest 83%. Their relays released 39% and 17% of their datagrams late. Their large `download` relays
  were 33% and 63% used, where the other five were 83-97%. That is about the two or three points of capacity that this run lacks.
- **The last tenth were nearly all readers of the few collections with public seeders.** Those had 2.38 at p95, and the others 2.05. In the fourth run it was 1.93 and 2.05. One of the hottest collection's two public seeders was on a slow machine.
- A directory once went three periods without a list, which is not traced.
