# One controller for a download's connections

## The problem

At the target's peak the relays are the limit. There the slowest downloads took 3.3-3.9 times the ideal, where a fluid
model with nothing wasted gives 2.0. [The rules for a connection pool's size](connection-count.md) had grown one at a
time, and a fixed two circuits beat them all. They also leant on each hop's report of its fair rate, with which a
stranger could find a seeder's guards ([side-channels.md](side-channels.md)).

## Do we need reports of load at all?

We expected to, and spent some time on how to make them coarse and old enough to be safe. Then we tried a flow model:
max-min fair flows over the judge's own cast, with guards, lasting middles, sides and faults. It ran in a second, where
the simulator needs an hour for `peak.json`. It was a sketch, and we did not keep it. Means of four seeds:

| connections | reports | `peak`: ratio, p50 / p95 | relays busy | seconds to refill a large relay | `peak-mirrored`, p95 |
|---|---|---|---|---|---|
| 2, kept | none | 2.11 / 2.82 | 78% | never | 2.35 |
| 4, kept | none | 2.00 / 2.60 | 82% | never | 2.04 |
| 8, kept | none | 1.98 / 2.58 | 82% | never | 2.00 |
| 4, kept | exact | 1.95 / 2.51 | 84% | never | 1.95 |
| **4, the worst replaced every 5 s** | **none** | **1.77 / 2.11** | **95%** | **18** | **1.68** |
| the same | exact | 1.78 / 2.13 | 94% | 16 | 1.67 |
| the same | coarse, 20 s old | 1.80 / 2.21 | 91% | 70 | 1.70 |
| as many as bring four fair shares | coarse, 20 s old | 1.54 / 2.25 | 94% | 57 | 1.74 |

Replacing the worst connection does everything that reports did, and more. Old reports are worse than none, since
everybody follows them together. So CREATED no longer carries one, and the code that weighed them is gone.

[path-weights.md](path-weights.md) says that moving connections to an idle relay failed. That rule moved whenever some
hop *looked* idle, which one nearly always does. This one moves at a fixed, slow pace, and judges by what arrives.

## How many?

Relays are fair to circuits, so the number of connections is a download's weight. It must fall on a crowded network,
where each connection costs acknowledgements, and rise on a quiet one. A power of the download's own rate does both,
with no signal from anybody else. In the model, `ratio_p95`, with the worst replaced every 5 s:

| connections go with | peak | peak-mirrored | steady-arrivals | slow-relays | brown-outs |
|---|---|---|---|---|---|
| nothing: 6, and never replaced | 2.54 | 1.93 | 6.29 | 4.16 | 2.94 |
| nothing: 6 | 2.17 | 1.74 | 4.97 | 4.02 | 2.71 |
| the cube root of the rate | 2.13 | 1.74 | 4.93 | 3.80 | 2.69 |
| 1 / the square root of what is left | 1.89 | 1.61 | 4.73 | 3.87 | 2.31 |
| the cube root of the rate over what is left | 1.93 | 1.65 | 4.39 | 3.48 | 2.17 |
| **the square root of the rate, over the fourth root of what is left** | 1.92 | 1.62 | 4.27 | 3.64 | 2.37 |

The last two are alike. We took the last because the other leaves a lone download of 20 GB two connections, and later
made the fourth root 0.3. Steeper was better still on `peak`, but worse where sizes differ most, and those are like real
collections. **The price** is that on full relays the largest downloads get a single connection until they near their
end, perhaps half the mean rate. The budget for a swarm is gone. That costs `swarm.json` about 0.15, since its ideal
expects the crowd to be slow.

## Which seeder?

A connection is worth its rate over what it costs the relays. In the model, that alone took `peak-mirrored` from 1.99 to
1.74. But a discount that never ends kept readers queueing at one full archive while hidden seeders idled, and `swarm`
went from 1.26 to 1.86. So we ended it whenever the seeder said FULL. On real packets that let archives sag to 80-90% of
their uplinks at the peak, and we tried again:

| the judge, one run each | `peak-mirrored`: p95, relayed bytes | `swarm`, seed 1: p95 |
|---|---|---|
| a discount of 2, which ends at FULL | 1.66, 5.06 (seed 1); 1.62, 5.22 (seed 2) | 1.03 |
| 2.5, which never ends | 1.59, 4.95 (seed 2) | 1.29 |
| **2.5, which ends at FULL only where relays have room** | [see the final runs](performance-history.md) | 1.05 |

"Room" is 50 chunks a second on a typical connection, the mark that already decided whether the endgame may send copies.
A seeder that lies about being public can hold a download only while it gives two fifths of what others do.

## The first piece

At the peak it took 18-19 s (p95), where we wanted 15. We guessed that it waits for the slowest of six unknown
connections. In the simulator, 40 downloads started together on half of the peak's network. Means of eight seeds:

| | median, s | 90th percentile, s | duplicate chunks a download |
|---|---|---|---|
| nothing | 11.6 | 17.9 | 49 |
| a gentler start, at half the rate | 11.7 | 17.3 | 47 |
| the fastest two are asked for the rest, if that is 1.5 s of their time | 10.0 | 16.1 | 68 |
| 3 s | 8.4 | 15.6 | 113 |
| 6 s | 8.8 | 15.2 | 120 |
| 3 s, if they are twice as fast as one that it waits for | 10.9 | 17.1 | 55 |
| 3 s, once relays are known to be busy | 11.3 | 17.2 | 53 |
| 3 s, once the piece is 3 s late | 11.0 | 17.3 | 52 |

So the piece waits for repairs rather than for a slow connection, and only copies that are asked for from the start
help. Those would not reach 15 s either, and with them one seed of the test below failed. We kept none. Commit 4afbd0d
has the last but one.

## 400 downloads on ten slow relays

Total goodput should stay within a tenth of its best, which is about 5.5 Mbit/s. Each connection carries a cell or two a
second, and acknowledgements are a seventh of all cells. We tried, once each, on 8 cores that the start of 400 processes
fills:

| | Mbit/s | relayed bytes |
|---|---|---|
| as it is (twice) | 4.81, 4.77 | 9.6 |
| (a) 28 chunks asked ahead, not 16 | 5.14 | 9.0 |
| (b) resampling at most every 600 s | 4.65 | 9.1 |
| (c) that, and an acknowledgement for 20 cells, not 12 | 4.60 | 8.8 |
| (a) and (c) | stopped at 1,300 s, two thirds done: about 3 | |
| (a) and (c), with no early reports of losses | 5.37 | 8.3 |
| the same, with an acknowledgement for 40 | 4.75 | 8.7 |
| (a) and (c), with a first flight of 56 | 4.30 | 9.4 |

We took the 5.37 for a gain at first. But like settings differ by more than unlike ones, so it was probably luck, and we
kept none of them. We do not know what made the slow run slow. Fewer acknowledgements also let a home line's queue grow
after its rate fell.

## What the packets taught us

- **A new connection was told to expect less than its siblings got**, because the hint was rounded down and then halved.
  It looked the worst, and was the next to go. The hint is now rounded up.
- **A fault shrank the pool** just when it needed replacements. The typical rate now falls slowly. That made pools
  overshoot when a crowd arrived on an empty network, so the first few seconds do not count.
- **At the end of a download every connection looked starved**, so each was replaced: a tenth of all connections at the
  peak delivered nothing.
- **Eight tail probes a round trip** were most of the duplicates on connections that retire. There are now two, except
  in the endgame.
- **FULL was said by chance**, and kept archives at 80% of their uplinks. It now needs the uplink to have been 95% used.
- Without hints, a download's first connections start blind. Slow start costs a lone download about half a second.

## After a guard dies

The aim is 0.8 of full speed 2.5 s later. No new connection can deliver that soon, so the survivors must. Of 128 seeds
of `tests/swarm/download/test_trouble.py` (112-136 in some rows), these missed it:

| each adds to the one above | missed |
|---|---|
| the controller, with six connections to a full seeder | 34% |
| eight, and middles spread | 28% |
| the seeder counts missed acknowledgements from a connection's start | 3% |
| (FULL comes later, and the first burst is measured sooner) | 6-12% |
| acknowledgements every 16 cells where relays have room; survivors are asked for more at once; spares are waited for to spread guards | **2%** |

In those that remain, the dead relay was on nearly every path, in one half or the other. Then two survivors must treble
their pace, which takes them three round trips. Which seeds those are changes with any change to a download's start:
copies of the first piece took seed 2 to 0.73.
