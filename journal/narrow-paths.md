# Narrow paths: small cells for everybody

A cell was 1,372 bytes. Many mobile lines and tunnels silently drop packets over 1,280, and fragments too. On such a
line nothing worked: in `narrow-paths` the seeder never became ready, and `doctor` blamed blocked UDP.

    python -m lab.experiments.narrow_paths

Ratios in the simulator, on seeds 1, 2 and 3. In `narrow-paths` both users' lines are narrow, and `single-hidden` is the
same workload on wide ones.

| option | `narrow-paths` | `single-hidden` |
|---|---|---|
| **cells of 1,232 bytes on every link** | 1.069, 1.072, 1.069 | 1.069, 1.072, 1.069 |
| large cells, cut in halves on a narrow link | 1.158, 1.164, 1.184 | 1.076, 1.068, 1.057 |
| large cells, with up to eight tails gathered in one datagram | 1.149, 1.132, 1.134 | the same |

A cut cell is lost with either part, so the link's loss doubles however the parts are packed. The experiment flatters
cutting: it knows which links are narrow, and reassembles for nothing. A real link would need path MTU discovery, a way
to notice a path narrowing, a table of half cells on every relay, and a shaper that counts two sizes. An observer, and
the guard, could pick narrow users out. Shorter cells for some circuits only were not tried, as every relay on the path
could tell.

Cutting would have met the target of 1.25. We chose small cells because there is nothing to discover, so nothing can go
wrong when a path narrows, and relays and authorities work on narrow lines too.

## What everybody pays

Content is 1,110 bytes of a 1,260-byte packet, where it was 1,250 of 1,400. So a saturated relay carries **1.3% less**.
Real processes, just before and after the change (`yardstick/judge.py run`, seeds in order):

| | 1,372 bytes | 1,232 bytes | the machine's load, on 32 cores |
|---|---|---|---|
| `single-hidden`, seconds | 117.7, 118.4, 116.8 | 118.1, 119.2, 117.8 | 52-71, side by side |
| its relays' processor seconds a gigabyte | 276, 273, 274 | 284, 289, 283 | |
| `sprint`, Mbit/s | 350, 371 | 356, 358 | 28-31, alternately |
| its relays' processor seconds a gigabyte | 29.0, 27.6 | 29.9, 28.5 | |

There are 12.6% more cells in a gigabyte, and we expected `sprint`, which the processor limits, to lose about a tenth.
It cost 3 to 6% in processor time. Two noisy runs cannot settle what it does to that workload's speed.

`narrow-paths` with real processes gave 1.076, 1.083 and 1.071 at a load of 28, and 1.076, 1.081 and 1.082 at a load
of 60. A download over IPv6 on a device with an MTU of 1,280 made no fragment, by the kernel's counters. Nor did one
over IPv4 whose MTU fell to 1,280 half-way.

Other things shrank with the cell: a part of the relay list, a fragment of a vote, the longest upstream message, and a
page of descriptors, from five to four. The [hybrid handshake](hybrid-handshake.md) fits to the byte.

## Narrower still

IPv4 paths below 1,260 bytes exist, and carry no cell. To tell one from blocked UDP, `doctor` sends the authorities a
short probe and a cell of noise in turn. Their answers come from one ration, so a busy authority does not make a path
look narrow. No other command probes, so a user's ordinary traffic still has one size.
