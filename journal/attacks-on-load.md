# Attacks on the signals of load

Four designs could show how busy a relay is: the class of load in CREATED, the choice among guards and lanes by that class, turns at the
guards, and trains. A peer who switches its victim's transfer on and off could read any of them to find the guard. The rule was that a
design ships only if the best attack on it is no faster, surer or cheaper than the best attack without it. The attacks' author wrote none
of the designs.

| design | as first built | as it ships |
|---|---|---|
| Classes of load | Tied with the bar on a quiet network | Passes. It ties at about 100 cells on a light or busy network, and is about seven times slower |
| Choice among guards and lanes | Passed | Passes |
| Six lanes after many relays have died | Failed, by calculation | Does not ship |
| Turns | Strangers booked every place for almost nothing | Passes |
| Trains | Two to three times cheaper than the bar | Passes |

## The instrument

    python -m tests.attackers.side_channels.guard_search {bursts,classes,trains} --load busy --connections 480 --jobs 8

Each of eight networks has 120 production relays, of which 22 to 44 are candidates. The peer sends or requests 1,900 cells a second, on a
seeder's least used lane, or 4,000 to a reader. The readings are then resampled into searches among 680 candidates, as in a network of
3,000 relays, in which the attacker drops unlikely candidates as it goes. A cost is all the cells that it sends and receives, the transfer
included, divided by 680. Opening links and connections is left out for every probe.

Three things limit what the figures show:

- **Eight networks are few.** One more or less is 0.12, so smaller differences are ties.
- **Other users are made up.** Their cells go through the real fair queue, but only at the candidates. They do not react to load, and
  fill no downlink. Every downlink is four times its uplink.
- **Each probe gets the strategy that did best on its own readings,** so all the chances are somewhat high.

## The bar

The best attack without any new signal is still [a timed burst](bugs/timed_bursts_find_a_busy_guard.md). The table gives the chance that a true guard is ranked
first.

| victim | network | probe | 25 cells | 50 | 100 | 200 | 400 | seconds |
|---|---|---|---|---|---|---|---|---|
| seeder, 200 connections | quiet | **bursts** | 0.50 | 0.68 | 0.86 | 1 | 1 | 6 |
| | | trains | 0.12 | 0.38 | 0.57 | 0.62 | 0.62 | 6-18 |
| | | classes, 400 cells a second | 0 | 0 | 0 | 0 | 0 | 40 |
| seeder, 480 connections | light | **bursts** | 0.50 | 0.72 | 0.90 | 1 | 1 | 6-18 |
| | | classes | | 0.53 | 0.88 | 0.88 | 0.88 | 40-120 |
| | busy | **bursts** | 0.40 | 0.50 | 0.60 | 0.84 | 0.91 | 6-18 |
| | | **bursts,** 900 cells a second | 0.38 | 0.38 | 0.75 | 0.75 | 0.75 | 6-12 |
| | | trains | 0.11 | 0.35 | 0.50 | 0.70 | 0.88 | 6-18 |
| | | classes | | 0.17 | 0.62 | 0.62 | 0.62 | 40-120 |
| | | classes, 900 cells a second | 0.24 | 0.36 | 0.50 | 0.50 | 0.50 | 40-120 |
| reader | quiet | **bursts** | | 0.47 | 0.80 | 0.89 | 0.89 | 6-12 |
| | | trains | 0.06 | 0.09 | 0.12 | 0.12 | 0.12 | 6-12 |
| reader, 3,000 cells a second, six networks | busy | **bursts** | 0.33 | 0.38 | 0.67 | 0.85 | 0.85 | 6-24 |
| | | classes, 1,500 cells a second | 0.13 | 0.13 | 0.17 | 0.17 | 0.17 | 40-120 |

The runs were made on the designs' branches and on their merger, and the reader's busy bursts with an earlier form of the script.

**The bar is lower than we thought, and other users hardly raise it.** Two hundred cells for each of 680 candidates are 170 MB, where `choke`
needs 3.7 GB. A full relay stretches a burst to its fair share, so a few dozen cells measure that well. We had expected a busy network to
hide the guard. The cheapest searches probe only slow candidates, and succeed when the victim has a guard below about 25 Mbit/s.

The first comparisons were wrong twice, both times against the new signals. A fixed number of bursts for every candidate made timing look
five times dearer than it is. And an attacker who read classes was allowed to load one lane with hundreds of connections, while the one who
timed bursts was not.

## Classes of load

A poll costs three cells, so the attacker pays mostly for the transfer, for as long as the class takes to follow it. Earlier meters were
compared by feeding them rates from a fluid model of the same users, which is far faster than packets and was not kept.

| meter | scene | chance, and cells |
|---|---|---|
| Epochs of 10 s, and the heaviest user counts as the second | busy seeder | 0.35 at 200 |
| The same, watching the victim squeeze relayed circuits | busy | 0.31 at 200, and 0.76 at 800 |
| An average over 60 s, and no limit on one user | busy seeder, 480 connections on one lane | 0.50 at 200 |
| | quiet seeder | **0.44 at 35, and 0.93 at 120** |
| The same, with one user's weight limited to 100, or to 50 | quiet seeder | 0.19, or 0.03, at any cost tried |
| 20 s, limited to 100 | quiet seeder | 0.52 at 50 |
| 10 s, limited to 50 and five times the relayed weight | quiet; light; busy seeder | 0.11 at any cost; 0.74 at 100; 0.59 at 100 |
| | busy reader | 0.17 at any cost tried |
| The same, with once the relayed weight | light seeder | 0.47 at 100 |

So a longer average protects less than a limit on one user does. A circuit weighs the square root of its rate, and a peer can make a
seeder open hundreds of slow ones. The meter that ships has a limit of 50 and twice the relayed weight. We expected that to give a margin
over five times, but with packets both reached 0.62 at 100 cells.

**That tie has no margin.** The transfer's cost does not grow with the network, so well beyond 3,000 relays classes become the cheaper
probe. Lower the multiple before then, or lengthen the average, and measure again.

**Liars** (`python -m tests.attackers.side_channels.false_loads SEED`, six seeds). A tenth of the relays and one of the reader's guards
always claim to be idle, and the honest ones claim classes from 3 to 9.

| | no classes | redraws up to class 10 | up to class 6, as it ships |
|---|---|---|---|
| Middles that see a guard, in 150 connections | 32 | 32 | 32 |
| The same, in the first 8 | 8.8 | 14 | 11.5 |
| Liars' share as middle, and as rendezvous point | 8%, 10% | 16%, 17% | 12%, 13% |
| The lying guard's share, and its most on one seed | 31%, 35% | | 40%, 48% |

The first design kept the rendezvous point while it drew new middles, which would have let a lying one time one guard through four of them.
That was changed after reading, without a run.

**Six lanes in a shortage** would let a seeder use its reserves when the list has lost a fifth of its capacity. A peer can supply the circuits
that this needs. The cheapest search would then work against about three seeders in four instead of two, and twice as many relays would
know the address. Whoever lists a quarter more capacity and withdraws it could cause that for all seeders.

## Turns

    python -m tests.attackers.side_channels.booked_turns SEED SUBNETS SECONDS_BETWEEN_ASKS

A hostile seeder books every place at all of about a dozen candidates, frees one every 3 s, and sees when its reader starts.

| guards' rule | strangers | the reader waited | a guard was named | cells for each candidate |
|---|---|---|---|---|
| Two places for each subnet | 5 or 20 subnets | 0 of 3 | | |
| | 40 or 80 subnets, no traffic | 8 of 8 | 8 of 8 | 550-1,070 |
| And a turn must carry one cell a second | 80 subnets, no traffic | 0 of 4 | | |
| | 80 subnets, with that traffic | 2 of 2 | 2 of 2 | 3,900-5,000 |

The first rule was no cheaper than the bar, but by calculation 15 Mbit/s would have made every download of a half-busy network wait. That
now takes about 1% of the guards' capacity. In a network of a few dozen candidates, booking may cost no more than bursts, whose transfer is then
shared among so few. That answers carry no size, and that a lying guard moves no path, was checked by reading and by the design's own tests.

## Trains

A train is a burst that the attacker need not send, and its stamps have no jitter. At first a listed relay could ask for any rate, and got
stamps to the microsecond. At 50 cells on a quiet network, its chance was 0.97 against a seeder and 0.94 against a reader, where bursts gave 0.61
and 0.17 in the same scenes. A train now runs at a third of the sender's uplink, and hides lateness below 10 ms. It then shows only a guard that is
nearly full, with the results in the first table. Those allow seven trains, and a large network now gives four.

Amplification and one sender's influence were only read, beside the design's own tests. A train goes to the link that asked, and a link
moves only to an address that has answered a challenge. A sender's stamps can lengthen the interval that is timed, but not shorten it.

## Circuits that give way

    python -m tests.attackers.side_channels.guard_search light --load busy --connections 480 --jobs 8

A light circuit times a full relay's queue with a few cells. [Two designs were attacked](pooling.md#the-attacks), and the first failed. These are the chances against the one
that ships, with other users at three quarters of the full weight. The attacker pays each candidate's toll once, and then keeps the circuit light.

| probe | 25 cells | 50 | 100 | 200 | 400 |
|---|---|---|---|---|---|
| **bursts** | 0.50 | 0.66 | 0.75 | 0.88 | 0.95 |
| light bursts | | 0.20 | 0.74 | 1 | 1 |

**From 100 cells on that is a tie, with no margin.** The bursts here are 0.04 to 0.16 above [the bar](#the-bar), but those runs are not paired. Paired ones at both weights tied.
Readers were not attacked in this way.

## Not tried

- Classes and bursts together. A cheap first pass by classes may save an attacker some bursts.
- Loading candidates to the edge of a class. By calculation that costs more than a burst.
- Herding a seeder's circuits onto one lane with false acknowledgements, in packets. The least used lane had 35 to 142 of the 480.
- Relays whose downlink is the limit, where grants and the class's capacity both follow the load.
- Real processes, and real users in the background.
