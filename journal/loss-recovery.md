# Repairing losses: at the ends, with copies for the last flight

Both comparisons use the production sender and receiver on the model of [congestion.md](congestion.md).

## The last flight: duplicates or an erasure code

**The problem.** Each repair takes a round trip and is itself lost as often as the original, so the last few
cells of a transfer take several round trips.

**Superseded.** Parity chunks have since replaced these duplicates: see [start.md](start.md). The script of this
comparison, `last_flight`, needed the duplicates and was removed with them. It is in the tree of 5b009dc.

Seconds, median / p95 of 100 seeds, and the cells sent beyond those needed. "64 KB" is timed from the first
cell on a new connection. "Tail" is the end of 1,000 messages at 150 cells/s, timed from when the last one first
left; its extra cells include the ordinary repairs of the whole transfer. The code is ideal and free to compute.

| | 64 KB, mid4 | 64 KB, worst6 | tail, mid4 | tail, worst6 |
|---|---|---|---|---|
| resend only | 1.40 / 2.02 (26) | 5.22 / 9.38 (41) | 1.90 / 2.56 (146) | 9.26 / 17.2 (394) |
| **duplicates** | 1.04 / 1.48 (74) | 3.12 / 6.14 (94) | 1.60 / 1.94 (220) | 5.30 / 10.0 (713) |
| code, 25% parity | 0.56 / 0.62 (27) | 1.56 / 4.00 (40) | 1.54 / 2.36 (184) | 8.64 / 13.3 (438) |
| code, 60% parity | 0.56 / 0.62 (42) | 1.22 / 3.02 (51) | 1.46 / 2.36 (242) | 8.68 / 16.0 (517) |

**The code wins for a small object on one connection**, by 0.5 s on a middling path and with fewer cells.
Duplicates win or tie at the end of a long transfer, where what is late is older repairs that a code over the
last 160 messages does not cover. We ship duplicates. They need no wire format and no native library, any
connection can fill any gap, and a wrong byte still names the seeder who sent it, which a decoded block mixed from
several would not. If browsing small objects comes to matter more than downloads, a code is the next step.

At first every cell of the last flight was sent twice. In a simulated swarm of 60 MB downloads that was 5% of
all data, and it saved nothing: among a thousand cells some lose both copies anyway. Now only flights of up to
64 and repairs are copied, with one more copy for each loss, and it is 3%. The price is that 64 KB on worst6
has a p95 of 6.1 s, where quadrupling its last 24 messages gave 3.5 s.

Probes matter as much as copies when losses come in runs. With three a round trip, backing off at once, the p95
of a tail on worst6 was 37 s without copies; with eight it was 16 s.

## What never resending at relays costs

    python -m lab.experiments.congestion.hop_by_hop

Twenty bulk connections load a path to 92%, and a quiet one pings through it. Hop-by-hop repair is flattered: it
notices a loss in exactly one round trip of the link, its acknowledgements are free, and it never slows down.

| path | repair | ping p50 / p99, s | bulk goodput, % of a relay | gap p99, s | relay cells a message | cells a relay holds |
|---|---|---|---|---|---|---|
| mid4 | **end to end** | 0.79 / 0.79 | 84 | 0.03 | 3.29 | 0 |
| | each hop, per circuit | 0.79 / 1.18 | 89 | 0.21 | 3.20 | 481 |
| | each hop, shared link | 1.69 / 2.18 | 89 | 0.21 | 3.17 | 1,158 |
| mid6 | **end to end** | 1.18 / 1.19 | 79 | 0.04 | 5.63 | 0 |
| | per circuit | 1.18 / 1.76 | 89 | 0.20 | 5.28 | 503 |
| | shared link | 2.52 / 3.14 | 89 | 0.22 | 5.25 | 1,194 |
| worst6 | **end to end** | 1.96 / 1.99 | 71 | 0.05 | 5.95 | 0 |
| | per circuit | 2.27 / 3.22 | 87 | 0.33 | 5.35 | 1,060 |
| | shared link | 4.76 / 6.06 | 86 | 0.35 | 5.41 | 2,158 |

- **A shared link stalls everyone.** Alone on it, the quiet circuit's median is 0.78 s on mid4. Beside other
  people's losses it is 1.69 s: at these rates some cell is nearly always being repaired, on every link.
- **Per-circuit repair has no such stall, and is faster than ours**: by 6%, 13% and 23% where the first relay is
  the bottleneck, and by 3-10% in total relay capacity. It also delivers every ping, where we lose 21-42% of
  them. That is the price of the design. What it buys is relays with no copies, timers or reorder buffers for
  each circuit, and delays that still mean congestion. A real version would also pay for its acknowledgements,
  in whole cells on every link, which at 1 in 32 would take back 3 of those points.
