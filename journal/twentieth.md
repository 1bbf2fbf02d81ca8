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

It had that change, and readers that [stay at a public seeder](waste.md) which is briefly full. It gave **1.74 / 2.12, and 3.54 at worst,** with relays 88% busy and 6.12 relayed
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
