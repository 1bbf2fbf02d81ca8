# Readers without UDP

Some networks pass no UDP. Their readers now reach the authorities and their own guards over
[streams](../docs/protocol.md#streams), and the cells go on from the guard as UDP.

## TCP's repairs look like queues

At 3% loss, a busy TCP connection nearly always has a hole, and everything behind the hole waits a round trip or more. The
seeder's controller measures one-way delay, so it takes those waits for a queue. There were three options:

- **Ignore it.**
- **Hold** each cell until half a second after its earliest possible arrival, as a jitter buffer does. That adds half a
  second to each of the round trips before the first piece.
- **Subtract** the wait from the arrival time that the reader reports, and deliver the cell at once. This was built.

Subtracting also hides any real queue between the guard and the reader. That is safe only because of backpressure: a socket
holds 16 KB that it has not sent, and the rest waits in the guard's fair queue, where the controller does see it.

On the path model of `tests/transport/test_stream_lag.py`, whose bottleneck carries 400 cells a second, seeds 1 to 3 gave:

| last hop | cells a second in the first 10 s | in the next 20 s |
|---|---|---|
| no stalls | 146, 147, 146 | 395, 395, 395 |
| stalls subtracted | 96, 102, 98 | 396, 395, 398 |
| stalls ignored | 43, 23, 29 | 356, 247, 277 |

## Under the judge

**These runs are rough.** They had three cores of a machine whose load was 45 to 140, and about a third of those cores' time was
stolen. The judge's `lateness` was 0.10 to 0.23. Each figure is one run, and the load at its end is in brackets.

    python3 yardstick/judge.py run yardstick/workloads/no-udp.json --seed 1     # and single-hidden.json

With the file cut to 100 MB, which makes the slower start count double:

| seed | UDP, seconds | TCP as built | TCP without restarting BBR | first piece, UDP and TCP | relayed bytes per byte, UDP and TCP |
|---|---|---|---|---|---|
| 1 | 93 (49) | 131 (142) | 127 (83) | 9.2, 13.8 s | 7.12, 7.71 |
| 2 | 83 (50) | 114 (97) | 104 (60) | 7.9, 12.5 s | 6.84, 7.49 |
| 3 | 97 (51) | 104 (54) | 138 (111) | 7.8, 12.0 s | 7.10, 7.73 |
| 4 | 104 (79) | 122 (83) | | 8.6, 12.5 s | 7.37, 7.75 |
| 5 | 83 (49) | 109 (72) | | 7.8, 12.4 s | 6.88, 7.49 |

TCP had 79% of UDP's speed on average, and from 70% to 93% by seed, against a target of 80%. Relays sent 8% more.

With a public seeder, eight relays and 60 MB, on seed 1 (`lab.experiments.stream_variants`):

| first hop | seconds | first piece | relayed bytes per byte |
|---|---|---|---|
| UDP | 42 (52) | 6.8 s | 4.09 |
| TCP, lag subtracted | 47 (45) | 10.3 s | 4.05 |
| the same without restarting BBR | 47 (46) | 11.4 s | 4.03 |
| TCP, cells held | 54 (62) | 12.8 s | 4.27 |
| TCP, lag ignored | 78 (113) | 12.5 s | 4.59 |

**Guards with only CUBIC** gave 0.63 Mbit/s on 8 MB from the hidden seeder, with a first piece after 14.5 s and 13.2 relayed bytes
per byte. That is under a tenth of BBR's speed. Several streams to each guard might multiply it, and were not tried.

## BBR settles too low

The first guess was that choosing BBR would be enough. But `ss -ti` showed a guard's estimate sinking from 5.9 to 5.1 Mbit/s, and in
another run staying near 3, on a path of 20, with the socket nearly always full and cells going stale behind it. The seeder's rate
rises more slowly than BBR's search expects, so the search ends early, and its later probes gained nothing at this loss.

A socket that has been full for half a second now restarts the search, and waits longer each time that does not help. The estimate
then stayed mostly at 6 to 12 Mbit/s, and the socket was mostly empty. **The downloads above are too noisy to show a gain from it.** Its
cost, which was not measured, is a burst of a few round trips about twice a minute where the reader's own line is the limit.

## Other decisions

- **`websockets` without its I/O, on the node's own loop.** `aiohttp` was already a dependency, but needs asyncio in a second
  thread, and every cell and every "full" would cross between the two. TLS and WebSocket add 4 MB and 0.15 s of
  processor time, so they are loaded at the first connection.
- **The list says nothing about TCP.** A flag would invite choosing guards by it, and then a block of UDP would steer readers to
  whoever sets it. A reader just tries the relay's own port and then 443. The price is that on a network that passes only
  443, a reader is shut out unless one of its six guards listens there: half of readers if a ninth of guards do, by calculation.
- **Overhead takes turns in the fair queue.** Charging it to the shaper directly would let a reader who feigns loss slow
  everybody. As a flow queue that sends nothing, it costs one circuit's share, and a stream that is in debt stops.
- **Streams have no share of the memory budget,** which is fully allotted. Their memory, the kernel's included, counts towards the
  measured size at which a relay shrinks its tables, and the number of streams shrinks with those.
- **UDP over IPv6 comes first** where both ends have it, since it serves for sharing too. Such a reader waits 9 s for TCP, or 17 s
  if it already has a list.

## What remains

- A background download over TCP [yields to the household only slowly](bugs/background_download_over_tcp_never_yields.md).
- The authorities do not test a relay's TCP port, so its operator is not told if a firewall closes it.
- Proxies that need SOCKS, NTLM or a configuration script, or that refuse WebSocket, do not work.
