# Building circuits in one pass

**The problem.** A cold download needs a lookup, a rendezvous circuit, an introduction and the seeder's own circuit
before its first byte: four builds, three of them in sequence. Built hop by hop, as in Tor, each crosses the first link
three times and the second twice. On our links that is 1.2 to 2.8 s a build, before any loss.

## Options

Seconds from the first CREATE to an open three-hop circuit, over 1,000 seeds each, with production code in the
simulator. "Cold" includes the three link handshakes. "Cells" is all that the relays sent for one warm build.

    python -m lab.experiments.telescoping
    python -m lab.benchmarks.circuit_build

| 190 ms, 3% loss | cold p50 / p95 / p99 | warm p50 / p95 / p99 | cells |
|---|---|---|---|
| telescoping, with the chosen repeats | 1.78 / 1.82 / 2.13 | 1.19 / 1.42 / 1.64 | 21.0 |
| one pass, repeated every 1 s | 1.18 / 1.79 / 2.40 | 0.59 / 1.59 / 2.59 | 9.3 |
| one pass, two copies, then every 1 s | 1.18 / 1.19 / 1.63 | 0.59 / 0.63 / 1.62 | 12.5 |
| **one pass, two copies, then every 0.4 s** | 1.18 / 1.19 / 1.52 | 0.59 / 0.63 / 1.02 | 13.4 |
| one pass, two copies, then every 0.2 s | 1.18 / 1.19 / 1.22 | 0.59 / 0.62 / 0.82 | 14.5 |

| 300 ms, 5% loss in runs of three | cold | warm | cells |
|---|---|---|---|
| telescoping, with the chosen repeats | 2.77 / 4.23 / 5.33 | 1.85 / 3.26 / 4.06 | 26.5 |
| one pass, repeated every 1 s | 1.84 / 3.62 / 4.62 | 0.92 / 1.93 / 3.92 | 10.0 |
| one pass, two copies, then every 1 s | 1.84 / 3.26 / 4.56 | 0.92 / 1.95 / 2.96 | 13.7 |
| **one pass, two copies, then every 0.4 s** | 1.84 / 2.94 / 3.85 | 0.92 / 1.54 / 2.56 | 17.3 |
| one pass, two copies, then every 0.2 s | 1.84 / 2.35 / 3.15 | 0.92 / 1.25 / 2.15 | 21.2 |

At most 3 builds in 1,000 failed in any row, and at most 1 with the chosen repeats. The telescoping rows flatter
it: a request to the last hop would cost it one more round trip, where one pass carries it in the CREATE.

Repeating every 0.2 s is quicker still in the tail. We stayed at 0.4 s because a crowded relay lets a new circuit
send only sixteen cells ahead of the bulk, and six copies of CREATED would use up much of that before any data.
That is an argument, not a measurement.

## What one pass costs

The circuit's keys come from a full Noise handshake with each hop, and have forward secrecy. The *first message*
has none, and can be replayed:

- Someone who ran the hop before, kept the CREATE, and later steals a relay's key learns that relay's next hop, or
  the request. A wire observer has nothing to keep, since links have forward secrecy. Telescoping does not have
  this weakness. Rotating a separate hop key through the relay list would bound it in time; that is not built.
- A replay could make a relay extend to the same place on demand. Relays remember their last 32,768 to 65,536
  first messages (`relay/replays.py`), though not across a restart. A timestamp would close the gap, but would show
  the user's clock to every hop.

## Finding a dead hop

In one pass the originator sees no progress, so a hop must name the failure. Hops have no timers: they count the
originator's repeats, and give up after four copies and 1.9 s. The first idea, a plain timeout at each hop, cannot
work: the guard would blame a healthy middle that is itself waiting. So a waiting hop answers repeats with "still
waiting", and a hop whose next link shows life waits longer the nearer it is to the user.

| dead hop | 190 ms, 3%: p50 / p95 | 300 ms, 5% in runs: p50 / p95 | rightly named |
|---|---|---|---|
| guard | 3.23 / 3.23 | 3.23 / 3.23 | 100% |
| middle | 2.23 / 2.63 | 2.34 / 3.14 | 100% |
| last | 2.42 / 2.82 | 2.64 / 3.84 | 100%, 99.6% |

A hop can lie about the next one, so its word only shuns a relay for a while, and never counts against a guard.

"Busy" is said to the neighbour without a handshake, and the neighbour passes it on under its own. A relay that is
short of processor time would otherwise spend three Diffie-Hellmans to say so.
