# Guards, and the weights of the other hops

The load hints described here have since been removed: see [multipath.md](multipath.md).

**The problem.** Two of a hidden download's five relays are guards, and guards should be fast. If the other three are
drawn by plain capacity too, the fast relays fill while the slow ones idle.

    python -m lab.benchmarks.directory filling
    python -m lab.experiments.directory_options

Each relay's load for its capacity, where 1 is even: 120 relays of 5-150 Mbit/s, and 4,000 pairs of users with twelve
equally fast circuits each. This counts choices; it moves no data, and uses no load hints.

| the other hops are drawn by | least | most | slowest third, median | fastest tenth, median |
|---|---|---|---|---|
| plain capacity | 0.47 | 1.53 | 0.52 | 1.29 |
| what guard duty leaves, with duty in proportion to capacity | 0.57 | 1.39 | 0.96 | 1.21 |
| **the same, with capacity counted twice** | 0.85 | 1.10 | 0.93 | 1.01 |

The second row is roughly Tor's rule. It falls short because a fast relay is both drawn as a guard more often and given
more of each user's circuits. A path costs 15 us to choose among 3,000 relays, after 5 ms to weigh a new list
(`python -m lab.benchmarks.directory choosing`).

## Equal shares, not equal parts

On full relays (`scarce-relays.json`, in the simulator) the two largest ran at 70-90% while all the small ones were at
98%. They had 9 circuits for each Mbit/s, and the small ones 18. A relay's weight was multiplied by the *part* of its
capacity that it offered a new circuit, and divided by our own circuits there. Each of those makes the number of
circuits grow with the square root of capacity. A connection runs at the pace of its narrowest relay, so what must be
equal is the *share*, in cells a second.

Now a relay is drawn by the list's weights, and gives way to any of three more that promises a clearly larger share. The
limit on a liar is as before, about four times its part of all capacity, because it has to be among the four.
[connection-count.md](connection-count.md) has the ratios: 0-10% better, with 1% fewer relayed bytes. On thirty random
workloads (`python -m lab.benchmarks.assorted 101 130`) the geometric mean went from 1.103 to 1.089, and the worst from
1.81 to 1.64.

It has a price in privacy (measured by a script that went with the hints). On a quiet network of 3,000, the fastest
relays are now drawn 2.6 times as often as their capacity would give, against 0.6 before, and slow ones hardly at all. A
liar among a seeder's middles gets 72-83% of its circuits, against 42-61%.

Our first version took an unknown relay to be just typical. Small relays then lost nearly every comparison and idled at
60-70%, so an unknown one now counts as half as good again.

It also left a quiet network to its fastest relays. Among 3,000, those of 150 Mbit/s were drawn 2.6 times their part of
all capacity, and those of 20 Mbit/s almost never, which is bad for anonymity and buys nothing. Now no share counts for
more than 16 Mbit/s, and the figures are 0.7 and 1.9, as the list intends. The same thirty workloads gave 1.101 before
that change and 1.082 after, and `fast-lines.json` 1.23, 1.76, 1.17 and 1.24, 1.30, 1.17. But that limit also applied
within a user's lasting sets, where it serves no purpose, and two of the hundred cases in
`tests/swarm/download/test_trouble.py` then missed their bounds. It now applies only to challengers (0.7 and 1.8), and
they pass. We did not trace the two misses, so those bounds may simply have little slack. One cost remains: a liar among
a hidden seeder's eight middles gets 73-83% of its circuits, where it got 42-61%.

**Moving connections to an idle relay failed.** A large relay that returns to a full network is hardly used for half a
minute, because no connection gains by moving alone: it would still cross four full relays. We had a download retire its
slowest connection whenever a spare circuit showed a hop with eight times its rate. The relay filled sooner, but some
hop nearly always looks idle, so connections never rested. Together with the priced connection pools, which have the
same weakness, `three-swarms.json` went from 2.55 and 0.86 to 3.16 and 1.14, and duplicates doubled. A returning relay
therefore fills only as connections are opened for other reasons. Among thousands of relays that costs little; among
sixteen it costs up to a fifth.

## Standing in without being herded

A dead guard must be replaced within seconds, yet whoever can break a user's links must not be able to walk it through
the relays until it reaches the attacker's. A budget of new guards a day would only slow that walk. So failures never
draw anything: a user draws six guards at its first start, and moves among those. Only the authorities' word, that a
relay is gone, makes room for another. The price is that a user whose six guards all die while every authority is down
stays off the network until some of them return.

A failed link may be our own fault, so a stand-in is used only once somebody else has answered, which takes a round
trip, or after 8 s of silence from everybody. An outage longer than that therefore shows the user's address to its three
stand-ins as well, but to nobody new.
