# Entry relays, and the weights of the other hops

**The problem.** Two of a hidden download's five relays are entries, and entries should be fast. If the other three are
drawn by plain capacity too, the fast relays fill while the slow ones idle.

    python -m benchmarks.directory filling
    python -m experiments.directory_options

Each relay's load for its capacity, where 1 is even: 120 relays of 5-150 Mbit/s, and 4,000 pairs of users with twelve
equally fast circuits each. This counts choices; it moves no data, and uses no load hints.

| the other hops are drawn by | least | most | slowest third, median | fastest tenth, median |
|---|---|---|---|---|
| plain capacity | 0.47 | 1.53 | 0.52 | 1.29 |
| what entry duty leaves, with duty in proportion to capacity | 0.57 | 1.39 | 0.96 | 1.21 |
| **the same, with capacity counted twice** | 0.85 | 1.10 | 0.93 | 1.01 |

The second row is roughly Tor's rule. It falls short because a fast relay is both drawn as an entry more often and given
more of each user's circuits. A path costs 15 us to choose among 3,000 relays, after 5 ms to weigh a new list
(`python -m benchmarks.directory choosing`).

## Standing in without being herded

A dead entry must be replaced within seconds, yet whoever can break a user's links must not be able to walk it through
the relays until it reaches the attacker's. A budget of new entries a day would only slow that walk. So failures never
draw anything: a user draws six entries at its first start, and moves among those. Only the directories' word, that a
relay is gone, makes room for another. The price is that a user whose six entries all die while every directory is down
stays off the network until some of them return.

A failed link may be our own fault, so a stand-in is used only once somebody else has answered, which takes a round trip,
or after 8 s of silence from everybody. An outage longer than that therefore shows the user's address to its three
stand-ins as well, but to nobody new.
