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

- A background download over TCP does not yield to the household, because the line's queue is hidden from the estimator.
- The authorities do not test a relay's TCP port, so its operator is not told if a firewall closes it.
- Proxies that need SOCKS, NTLM or a configuration script, or that refuse WebSocket, do not work.
