# Compiled modules, and what a chunk costs at the ends

How are modules compiled without making an installation harder, and what still limits a fast download?

## The build

`setup.py` compiles every module that has a `.pxd` file beside it. The results go into a folder where Python would not
look, with a checksum of each source, and `lanternfish/compiled.py` imports either all of them or none.

| option | why it was or was not taken |
|---|---|
| Compiled modules beside their sources | Python prefers them, so an old build would hide an edit, a planted bug or a change of branch. |
| Comparing dates | Wheels, copies and version control all change dates. |
| Falling back one module at a time | A compiled module depends on the layout of the others' classes. |
| C types from the annotations | `float` and `bytes` would then convert or reject values in one build only. |
| Microsoft's compiler for Windows | Releases are built on Linux. MinGW needs only one header of our own, and links to the bundled Python directly. |

The compiler's integers caught us once. With a C integer as its count, `1 << count` overflowed, and the receiver
acknowledged the wrong cells on a path that reorders. A test of reordering failed at once.

## Did `sprint` become slower?

No. It gave 311-326 Mbit/s at 6a13b03, and later 191 at 3331745e, but on different days of a shared virtual machine.
Side by side on an otherwise idle 32-core machine, with 12 cores each and half the file, three runs gave:

| commit | Mbit/s | relays, s/GB | both users, s/GB |
|---|---|---|---|
| 6a13b03 | 172, 170, 163 | 60, 56, 64 | 74, 76, 83 |
| d29213eb | 161, 170, 168 | 78, 78, 77 | 85, 75, 82 |
| compiled plane and ends | 206, 198, 198 | 43, 44, 43 | 61, 65, 63 |

We had suspected the cut of the disk's buffer from 160 to 8 MiB. At 3331745e it held back requests in only 5, 20 and 8
of about 440 rounds of the scheduler. But commits of at most 24 pieces were a real ceiling for a disk with slow syncs,
at 200 Mbit/s if a commit takes 0.25 s. A commit may now take as many pieces as the last second's commits did, and
requests were never held back.

## What each step gave

`yardstick/judge.py run yardstick/workloads/sprint.json`, on 10 cores of such a machine, whose other cores were busy:

| | Mbit/s | both users, s/GB |
|---|---|---|
| 3331745e | 171, 182, 185 | 87, 80, 78 |
| compiled sender and loss recovery, a cheaper bitmap, larger commits | 180, 192, 194 | 79, 69, 72 |
| those, the compiled receiver and request table, and the first cell plane | 199, 202, 213 | 73, 72, 68 |

The steady part rose from 23,000-27,000 to 28,000-33,000 cells a second, or about 280 Mbit/s. A public seeder with three
readers sent 28,000-34,000, with its loop 93% busy. **The aims were 550, 700 and 800 Mbit/s, and all are missed.**

## What is left

The downloader is the bottleneck: about a thousand cells wait in its socket. Its loop spends 23-29 us on a chunk. It is
only 80% busy, and we take the rest to be waits for the interpreter's lock, which the workers give up and ask for again
about 40 times for each piece.

| share of the downloader (`perf record`, on a crowded machine) | | what would remove it |
|---|---|---|
| Python's objects and calls | 33% | One call for a run of cells, from the circuit to the request table |
| the interpreter proper | 10% | The same: four interpreted calls are left for each chunk |
| the kernel | 15% | |
| copying and allocating | 14% | Opening layers in place, and writing chunks into one buffer for each parcel |
| `cryptography`, of which AES itself is a sixth | 12% | A call costs 0.7 us before its first byte, and a chunk needs five |

Compiling the transport gained only a tenth of its own time, because that time goes on memory and not on bytecode. A seeder
cuts its chunks 0.15 s before it sends them, by when they have left the cache. Without reading ahead, its transport and swarm
took 6-24% less. The disk's thread is the next ceiling: writing and auditing a gigabyte keeps it occupied for 17 s.

A first trial of hashing in slices, for which hashlib keeps the interpreter's lock, showed no gain on a crowded machine.
[A later one](one-fast-download.md) did.
