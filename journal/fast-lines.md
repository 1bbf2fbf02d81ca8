# Fast lines

**The problem.** One download stopped at about 330 Mbit/s on ten cores, and one public seeder at 210. The targets were 490
and 500. The processor limited both: [the event loop, and the threads that share the interpreter's lock with
it](one-fast-download.md).

**Decision.** Keep one process, make each cell cheaper, and stop the line estimators from misreading a busy processor.

Unless stated, figures come from real processes on loopback, on five cores of a busy Xeon virtual machine with CPython 3.11.
The emulator would have needed two of those cores. That machine's speed drifts by a fifth within minutes, so a cost is also
given as a multiple of a relay's in the same run. Most figures are single runs, and differences under a tenth are only suggestive.

## Old and new

| | fc2e646a | now |
|---|---|---|
| one download of 700 MB, Mbit/s | 291 | 412, 431, 452, 415 |
| its steady part | 374 | 563, 604, 677, 575 |
| its downloader, us a chunk | 24.3 | 15.9, 14.8, 13.1, 15.7 |
| its seeder, us a chunk | 22.4 | 14.8, 13.8, 12.7, 14.7 |
| its downloader, MiB | 91 | **114, 114, 127, 115** |
| four readers of 250 MB each, Mbit/s | 286 | 532 |
| their steady part | 339 | 718 |
| their seeder, us a chunk | 25.6 | 11.7 |

Both builds used the new relays. The downloader's memory grew because a commit takes as many pieces as the last second's did.

## Cheaper cells did not make it faster

With the cheaper cells below, both loops had a fifth of their time left, and runs of one build gave anything from
400 to 520 Mbit/s. A trace of both estimators showed two causes.

**The seeder's rate froze.** It rises only while cells wait for the shaper half of the time. A loop that works half of the
time cannot wait for the other half and more. So the rate stayed wherever the search had been when the load passed a half: at
560 Mbit/s in one trace, of which 535 were used. A user's waits now count as a part of its loop's idle time.

**The downloader took its own losses for the line's.** A sender backs off at 100 ms of queue, but the socket holds about 65.
When the audit took its share of the lock, a fifth of the cells were lost, and the budget fell to 345 Mbit/s and stayed there.
The budget is now at most the arriving rate divided by the loop's load, and a saturated loop's losses cut nothing. That rule
has no memory, so the rate returns when the audit ends. The audit itself therefore needs no pacing.

Together they took a download of 1 GB from 354 to 394 Mbit/s, with no cut. They were not timed apart.

## What each change gains by itself

Each row switches one change off. The seeder has four readers, and the downloader is alone.

| without | seeder's cost ÷ a relay's | downloader's |
|---|---|---|
| nothing | 1.31, 1.35 | 1.61, 1.57, 1.47, 1.59 |
| segmentation offload | 1.50 | |
| the free list of buffers (`runtime/_free_list.c`) | 1.45 | 1.79 |
| slices of the interpreter's lock of 1 ms, not 0.2 | 1.45 | 1.93 |
| runs of 16 cells from each source | 1.41 | |
| ten acknowledgements a second on each connection | 1.34 | |
| verifying plain parcels on the loop | | 1.72 |

- **Fewer acknowledgements showed no gain here.** The relays were short of cores, and their queues had already widened the
  spacing. An earlier trial on short round trips, with 27 connections for each reader, had gained a tenth.
- **The compiled path of a chunk** (`chunk_supply.py`, `chunk_intake.py`, and the frames) has no switch. With segmentation and fewer
  acknowledgements, it took a lone seeder from 2.14 to 1.83, and the downloader from 2.33 to 1.97.

## Which users may segment

Linux silently gives segments wrong checksums if its own NAT sends them into a tunnel, and some cards refuse them.

| option | why it was or was not taken |
|---|---|
| Only a seeder whose address no NAT has changed | It leaves out most rented servers, and misses other causes. |
| Segment, and stop if cells are lost | The line estimator would first cut the rate to nothing. |
| **Two marked pings in segments, every second** | No data is at risk, and any cause is found. A route that changes loses segments for up to 3.5 s. |

Only a node that sends 25 Mbit/s tries, so a home seeder sends nothing new. We lowered that threshold and ran the judge with a
seeder behind its own NAT, where the kernel does corrupt segments. None of its twenty trials passed, and the download took 12.5 s. Without the NAT,
both of its relays were proven at the first trial, and it took 12.7 s.

## The ramp

A user's first search now doubles every 0.15 s instead of 0.3, if its reports are that fresh and it is above 20 Mbit/s. These are
simulated, with three bulk circuits and a buffer of one second:

| line, Mbit/s | round trip, ms | seconds unused, before | now | longest queue, ms, before | now |
|---|---|---|---|---|---|
| 8 | 30 | 0.23 | 0.23 | 118 | 118 |
| 45 | 30 | 1.31 | 0.98 | 114 | 165 |
| 150 | 30 | 2.02 | 1.73 | 91 | 145 |
| 600 | 2 | 2.61 | 1.56 | 73 | 114 |
| 600 | 80 | 2.47 | 1.98 | 166 | **544** |

That queue comes once, since a seeder remembers its rate. Without the threshold, the first row's was 436 ms, for a gain of 0.03 s.

## Relays and the peak

The aim for the peak was 0.8 of its processor time, and **it is missed.** A home relay's time goes on cold caches, which none of this helps.
These are medians of four alternated rounds of `lab.benchmarks.relay_cost`, with the relay and its neighbours on one core:

| us a cell | 20 Mbit/s | 115 Mbit/s |
|---|---|---|
| before | 56.9 | 34.8 |
| with the free list | 59.3 | 33.1 |
| that, and [turns of up to 10 ms](../lab/experiments/longer_turns.patch) | 52.1 | 32.5 |

Single rounds of the first column lay between 53 and 61 for both of the first two rows. The longer turns are not in use, because neither
the crowd nor the relays' estimators were run with them. A burst of 10 ms exceeds the 4 ms of queue at which a relay's probe turns back.

## What lost

- **Writing and auditing eight pieces with one call** ([the patch](../lab/experiments/piece_runs.patch)). We expected each call to cost a handover
  of the lock. Without it the downloader's cost was 1.58, 1.53 and 1.48, which is no higher. The table above was measured with it.
- **Another table of spacings,** with 192 in place of 56. A test of heavy reordering then overflowed its relay, so a flag widens the spacing instead.
- **Spacing acknowledgements in proportion to the load.** Every header would have told the peer the seeder's load.
- **`encrypt_into`.** It took 1.33 us, and `encrypt` 1.27. Of that, 0.89 is spent before the first byte.
- **The wrong guess** was that the interpreted calls were most of what remained. They were a twentieth.

## What still separates each figure from its roofline

On this machine a layer costs 1.3 us, and hashing a chunk 1.1. The shares are from `perf record` with call graphs, before the free list.

| | seeder | downloader |
|---|---|---|
| roofline, us a chunk: layers, hashes and the kernel (reasoned) | 5.5 | 10 |
| measured | 12-14 | 13-16 |
| calls to `cryptography`, which copies its context each time | 17% | 22% |
| the threads and other interpreted code, hashing included | 21% | 26% |
| making and freeing buffers | 20% | 13% |
| the socket calls | 3% | 2% |
| objects and calls, in which no function exceeds 4% | 39% | 37% |

A download also loses about 3 s to starting Python, finding the seeder, the guards' padding and both ramps. In order of promise:

1. Hash the audit in a child process. It would free a tenth of the downloader's lock, and could also hash shared files on several cores.
2. Let a message in flight name its place in a parcel, instead of keeping a copy. Those copies are cold when they are freed.
3. Join each layer's counter to its ciphertext only once, in the next layer's buffer.

## Several processes for one mirror

One process ends near 700 Mbit/s here, and two gave about twice the rate of one in an earlier trial. This design is **not built**.

- The daemon starts workers. Each is a public seeder with its own port, guards and descriptor, so readers need no change. Hidden
  seeders get none, since more guards would expose them.
- The daemon alone has the library. It sends each worker the manifests and paths to serve, and waits for every worker's answer
  before it confirms a withdrawal. A worker exits when its pipe closes, and reports damage instead of acting on it.
- Only the daemon answers a roll call, so the machine counts as one copy.
- The daemon divides the upload limit every second, by recent use. A worker whose share is not renewed stops sending.
  On a full line their estimators would take each other for a household's traffic, so the daemon must also divide the line's rate.
