# The cell plane

**Decision.** The work that every cell needs is written once, in Python, in the modules that have a `.pxd` file beside
them. Cython compiles them into classes that call each other directly, and the event loop's turns are among them. The
same files run uncompiled, and the simulator runs either. A saturated relay costs 0.53 of what it did, and one of
20 Mbit/s 0.67. **Both miss the target of 0.42.**

## Figures

[`relay_cost`](../lab/benchmarks/relay_cost/__main__.py) runs a production middle relay against C neighbours that check
every cell. These runs used the scripts that it was made from. They alternated on an EPYC virtual machine whose other
cores ran two downloads, with CPython 3.11.

| load | neighbours, circuits | d29213eb, us a cell | 1302e0e5 | ratio of medians | Mbit/s | target |
|---|---|---|---|---|---|---|
| saturated | 4, 16 | 15.2, 13.8, 13.7 | 7.0, 7.4, 7.8 | 0.53 | 1,365 | 0.42; 2,000 |
| saturated | 200, 2,000 | 27.7, 23.7, 23.9 | 15.1, 11.6, 12.8 | 0.53 | 788 | 1,000 |
| 20 Mbit/s | 120, 60 | 69, 83, 77 | 57, 52, 49 | 0.67 | | 0.42 |
| the same, uncompiled | | 77, 74, 81 | 75, 77, 68 | 0.98 | | 1 |

On a slice of the peak, relays went from 368-390 to 213-242 processor seconds for each verified GB (at 944f29d5).

Compiled, the siege peaks at 183 MiB, and a relay with every table full at 157 MiB.

The steps below were compared on a machine at a load of 25-30, with the variants sharing one core. There every figure
was two to four times higher. Each has one or two runs, so differences under a tenth are only suggestive.

| cost without the step, relative to with it | saturated | 200 neighbours | 20 Mbit/s |
|---|---|---|---|
| hops keep their ciphers | 1.14 | 1.06 | 0.93 |
| receive offload (`UDP_GRO`) | 1.14 | 0.96 | |
| slices and nonces without temporary objects, and shorter joined batches | 1.05 | | |
| each datagram freed as soon as it is handled | 1.04 | | |

One alternated run of `relay_cost` itself on that loaded machine gave ratios of 0.63 saturated and 0.58 at 20 Mbit/s.
Batching the reports, and reading the processor's clocks every 40 ms, were not timed by themselves.

## What separates each from its roofline

A bare C forwarder, which only decrypts and encrypts, needs 2.0 us a cell saturated and 16 us at 20 Mbit/s. These shares
come from `perf record` on the loaded machine.

| saturated | share |
|---|---|
| `cryptography`, of which under a third is AES-GCM itself | 22% |
| the kernel | 17% |
| copying, allocating and freeing: nine or ten buffers of a cell's size, each too large for glibc's fast path | 20% |
| Python's objects: tuples, boxed numbers, and calls by name | 26% |
| the compiled modules | 13% |

| 20 Mbit/s | share |
|---|---|
| system calls for sending, receiving and sleeping | 19% |
| `cryptography` | 14% |
| the rest of sealing and opening | 7% |
| the interpreted reading of reports, and the estimators | 8% |
| the record of pauses | 3% |
| finding links and circuits, queues, timestamps and the loop | 49% |

No function in that last row exceeds 4% by itself. Its time probably goes to cache misses: a cell touches about thirty
small objects, and the code of a dozen libraries, after a sleep of 4 ms.

**The wrong guess** was that typing the existing classes would come close to one flat module, because calls between
compiled classes are cheap. They are, but the objects between them are not. A flat prototype reached 0.36-0.40. It
decrypted from fixed slots into one scratch buffer, made one buffer for each cell, and went from a link straight to a
flow queue. It had no rekeying, migration, IPv6, splicing, delay lines or shedding.

The next steps are therefore:

1. Give the plane slots to read and write, in place of a list of datagrams and `Host.outbox`, and use `encrypt_into` and
   `decrypt_into`. That removes most of the copies and tuples. The lab's emulated sockets, the simulator and several
   planted bugs take lists of datagrams, and would have to follow.
2. Let a link's table of circuits hold the next flow queue and its layer directly.
3. Link the modules into one library.

## What else was decided

- **Seeded simulations did not change.** `lab fingerprint yardstick/workloads/smoke.json --scale 0.2` gave one hash of
  59,991 datagrams before the plane, with it compiled, and with it uncompiled. `tests/test_both_builds.py` goes on
  comparing the builds, on a wire that damages and replays datagrams. That short simulation was no faster compiled.
- **Only relays batch their reports,** for 40 ms, and only while their loop spaces its turns. The ordinary simulator has
  no spaced turns, so it shows batches only if a scene sets `host.turn`.
- **Compiled integers have 64 bits.** A neighbour can skip 2^31 numbers with each cell, and could have overflowed one in
  half a day at 1 Gbit/s. Cell numbers above 2^62 are therefore refused.
- **The plane uses one pointer,** in `wire/buffers.py`, on the line after its bounds check. All other indexing is checked.
- **Circuit ends get single cells, not runs.** The transport is compiled too, so a call for each cell enters no
  interpreted frame. Runs were not timed.
- **The uplink still yields after 192 cells,** but the loop then does not rest, so that is no longer a ceiling.
- **Users did not segment,** until [they could try it](fast-lines.md). Some kernels give segmented datagrams wrong checksums when their own NAT sends them
  into a tunnel, and no local call reveals that. A seeder would gain 5-15%.
- **A link can be full.** Its flow queues then wait outside the heap, under the usual limits, until `Uplink.resume`. No
  UDP link is ever full; a link over a stream will be.
