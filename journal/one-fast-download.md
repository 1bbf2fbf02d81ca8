# What limits one fast download

**Answer.** The processor of the slower end, whose event loop shares the interpreter's lock with the threads that read,
hash and write. No window, disk buffer or count of connections limits it. Workers now keep the lock while they hash, and
run while the kernel sends. **`sprint` gives 220-233 Mbit/s, and misses its target of 550.**

Unless stated, figures come from three cores of a shared EPYC virtual machine with CPython 3.11. Its speed varied by
half from run to run, so each cost is given beside that of unchanged relays in the same run.

## Where the seconds go

    python -m lab.benchmarks.ends

The limits come from `sprint.json` in the simulator, with 400 MB and seed 1. Processors cost nothing there.

| part of a 1 GB download | real processes, s | free processors, s | what sets it |
|---|---|---|---|
| starting the process, and finding the seeder | 1.1-1.2 | 0.8 | The real first connection also opens 0.8 s after the download is created. The rest is Python's start. |
| lost in the ramp, the first piece included | 0.6-1.8 | 2.7 | A new seeder's line estimator starts at 4 Mbit/s and doubles every 0.33 s. A lower steady rate is reached sooner. |
| at the steady rate | 26-48 | 9.5 | Free: the 1 Gbit/s links, which carry 845 Mbit/s of content. Real: see below. |
| the last audit and the rename | 0-0.1 | | |

So **free processors would give about 600 Mbit/s,** and 550 needs a steady rate of about 750. That allows each process
12 us a chunk. A relay needs 9-13 us on the emulator, whose devices take and deliver datagrams singly.

To test the controllers, we made one end the bottleneck by adding 50 us to each of its chunks. The seeder's process then
stayed 97-100% busy. The downloader's was mostly 92-100% busy, because its line estimator takes the socket's queue for the
line's, and stays just below it. The disk's buffer never held a request back.

## Why `sprint` fell from 6a13b03, and gained nothing from compiling

**It did not fall.** The relays of 6a13b03 cost 29-31 s/GB on the machine that gave 311-326 Mbit/s. The same commit's
relays cost 56-64 on the later machine, where [it gave 163-172](compiled-modules.md). That machine was half as fast.

**Compiling helped the relays, which were not the bottleneck.** Theirs fell from 74-79 s/GB to 45-47 on seeds 861 and 862,
but the two users' only from 73-87 to 73-76. It could not touch the waits for the lock either.

## The interpreter's lock

    python -m lab.benchmarks.handovers

hashlib gives the lock up for each 16 KiB block. Beside a busy loop, the worker then waits 0.2 ms before it may ask for it
again, and each handover stops both threads for a wake-up. Slices under 2 KiB keep the lock, and cost 4% more alone.
Milliseconds a piece, in two runs; at 700 Mbit/s a piece arrives every 3 ms:

| job | took | now takes | stopped the loop for | now stops it for |
|---|---|---|---|---|
| the seeder's read | 3.03, 2.92 | 0.79, 0.64 | 0.83, 0.71 | 0.55, 0.40 |
| the downloader's check | 2.37, 2.37 | 0.30, 0.26 | 0.58, 0.60 | 0.38, 0.33 |
| its write, which is unchanged | 1.04, 1.03 | 1.06, 0.99 | 0.19, 0.19 | 0.18, 0.14 |
| its audit | 3.49, 3.17 | 0.79, 0.75 | 0.90, 0.72 | 0.38, 0.34 |

One thread writes and audits, so its ceiling rose from 480 to 1,170 Mbit/s. An earlier trial had found no gain from such
slices. This one gives each thread a core of its own. A processor without SHA instructions keeps the lock for longer, and
was not measured. The first hashing of a shared file still gives the lock up.

A fifth of a seeder's time is spent in the kernel's sending. Jobs now start before that call, which gives the lock up for
64 messages or more. In turns that each sent 192 datagrams, reading a piece had added a median of 0.65-0.71 ms, and now
adds 0.03-0.10. That is about 2.5 us a chunk. A downloader has no such long call.

## The loops' own work

Loop time for a chunk, as a multiple of a relay's, in three alternated downloads of 250 MB:

| | downloader | seeder |
|---|---|---|
| before | 1.46, 1.42, 1.49 | 1.66, 1.59, 1.63 |
| hashing in slices | 1.35, 1.45, 1.45 | 1.58, 1.61, 1.65 |
| compiled records of requests (downloader); compiled congestion controller and fewer copies (seeder) | 1.33, 1.28, 1.40 | 1.51, 1.46, 1.51 |
| the same, in a second sitting | 1.17, 1.25, 1.36 | 1.53, 1.56, 1.56 |
| not kept: that, with a preloaded free list for buffers of a cell's size | 1.17, 1.14, 1.14 | 1.46, 1.49, 1.46 |

`lab fingerprint yardstick/workloads/smoke.json --scale 0.2` gives the same 58,534 datagrams before and after.

## The whole download

`sprint` under the judge, alone on a 32-core virtual machine, in Mbit/s. The two rows are from different sittings. In the
bracketed runs, the machine's host was contended.

| | packing on, the default | packing off |
|---|---|---|
| 820e43f4, before these changes | (147), (177), 195 | (224), (222), 232 |
| after them | 233, 220, (115) | 218, 249, (92) |

**These runs do not prove a gain,** and their steady part was not timed. The first row suggested that the look for packable
pieces costs 15%. But in four alternated pairs on three cores, the seeder's workers took 2.3-2.9 us a chunk with it and
2.0-2.4 without, and its loop took the same. The next step is `lab.benchmarks.ends` with both builds on a steady machine.

## What still separates each figure from its roofline

| share of processor time (`perf record`) | downloader | seeder |
|---|---|---|
| five layers, most of it the cost of a call | 29% | 22% |
| the socket calls | 10% | 22% |
| workers | 18% | 12% |
| the rest: objects, copies and calls, in which no function exceeds 5% | 43% | 44% |

| figure | what is in the way |
|---|---|
| The steady part: target 700, roofline 845 on these links | The downloader's loop needs 14-18 us here, and its workers stop it for 2-4 more. `cryptography` copies a cipher's context for each call, so a layer costs 0.34 us empty and 0.58 full. |
| `sprint`: target 550, roofline 600 | The same, and 3-4 s of start and ramp. |
| A public seeder: target 800 | Its loop needs 16-20 us here. It does not segment, [for the sake of NAT](cell-plane.md). |
| A relay's cost, its highest rate, its cost beside Tor's, and on `peak` | Unchanged: see [the cell plane](cell-plane.md). They need its slots in place of objects. |
| Users' time on `peak`, and the cores for the whole peak | Not measured again. Slow users pay for [waking up](long-turns.md), and their loops seldom hold the lock. |

## Designs that lost

- **Hashing with `cryptography`.** It gives the lock up too, and took 2.6 ms a piece.
- **Opening layers into reused buffers.** `decrypt_into` took 0.63 us, against 0.69 with a copy. The free list above shows
  what all such allocations cost: 9% of the downloader's loop, and 5% of the seeder's. Reusing the onion layers' buffers
  would save a third of them, for a second way through the replay window. A process-wide allocator does not belong in a library.
- **A faster search for the line's rate.** With `MIN_LAG_S` at 0.05 s instead of 0.15, the simulated download ended 1.2 s
  sooner, but the estimator overshot to twice the line's rate again and again. Only very short round trips gain, and only
  once, because a seeder remembers its rate. One that started at the line's rate ended 2.0 s sooner.
- **The wrong guesses** were the disk's buffer, the dialler, and a regression.
