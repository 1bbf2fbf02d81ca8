# The store: one order of writes, and a disk that can be crashed

**The problem.** A piece may count as verified only when it would survive a power cut; only whole files may be
in view; a restart must not read everything again; and 100,000 files must not take 100,000 slow syncs.

## Making small files durable

`python -m lab.experiments.small_file_syncs FOLDER 3000 500` and `... 1000 10`, on ext4 without a journal, on a virtual
disk, with other work running. Microseconds a file:

| | batches of 500 | batches of 10 |
|---|---|---|
| never sync (the floor) | 20 | 18 |
| `fsync` each | 190 | 235 |
| `fsync` in 16 threads | 122 | 172 |
| **start writing all, then `fsync` each** | **80** | **145** |
| start writing all, then `fsync` in threads | 136 | 156 |
| `syncfs` | 112 | 86 |

`syncfs` waits for every other program's writes too. We expected to need a spool file for small pieces, unpacked
at the end, which would have put all the per-file work after the last byte. At 80 us a file it is not needed: every
file is written where it belongs in a hidden draft folder, and publishing is one rename. A spinning disk was not
measured, and will be much slower at this.

## What it costs

`python -m lab.benchmarks.store FOLDER FILES BYTES_EACH`, with a warm page cache. A commit is of 8 pieces.

| | 520 × 100 kB | 100,000 × 2 kB | 2 × 5 GB |
|---|---|---|---|
| hash when first shared | 0.10 s | 4.1 s | 10.9 s |
| share again | 0.02 s | 2.2 s | 0.03 s |
| commit, median and p99 | 4.2, 5.9 ms | 145, 244 ms | 2.4, 10.4 ms |
| restart, until it can fetch and serve | 0.01 s | 1.4 s | 0.04 s |
| audit after a restart, in the background | 0.08 s | 1.4 s | 12.1 s |
| publish | 0.008 s | 0.9 s | 0.004 s |

Whole clients, each killed once on the way (`yardstick/judge.py run yardstick/workloads/NAME.json --seed N`):

| workload | seed | seconds | client_peak_mib | longest_stall_s | longest_resume_s |
|---|---|---|---|---|---|
| many-files, a commit takes the whole backlog | 1 | 35.2 | 237 | 4.1 | 2.6 |
| | 2 | 45.4 | 222 | 5.0 | 5.7 |
| many-files, at most 24 pieces a commit (kept) | 1 | 38.8 | 226 | 2.1 | 2.4 |
| | 2 | 39.0 | 227 | 1.9 | 2.4 |
| | 3 (commit 6a0ad58) | 37.0 | 209 | 2.3 | 2.9 |
| twenty-gigabytes (commit 062ee96) | 1 | 592.4 | 110 | 0.4 | 0.7 |

None had violations. With many files the client is limited by making files, some 3,000 a second beside a busy
network loop, and not by the links: 2.7 times the ideal time at a gigabit. About half of the peak is the swarm's
window of unwritten pieces.

## What the crash tests found

`MemoryDisk` keeps or loses each unsynced sector and each unsynced change of name independently.
`tests/store/test_crashes.py` stops six stories (fetching a folder, a lone file, some files first, adopting a copy,
two repairs) at every change to the disk. Cutting the power at every step found nothing. *Killing* the process at
every step and cutting the power in the next run found two faults, both of one kind: the second run saw what the
first had done, and took it to be durable.

- The first run made the destination's parent folders and died. The second found them there and did not sync them,
  so a power cut could take a saved download away. Now every folder above is synced on opening.
- The first run took a damaged file out of view and died. The second forgot its pieces, the power cut put it back
  in view, and the third refused it as somebody else's. Now the rename is synced by whoever forgets the pieces.

Flipping bytes in the ledger found a third: a rotted column name passes SQLite's own check, and crashed the start.

SQLite's commits are taken to be atomic there, and are not torn. The test also removes six of our syncs in turn, and
fails each time, as it should.

## Choices that a user can notice

- The hidden folder stays after saving. It holds the manifest and the proofs, about 0.2% of the data, so `verify` and
  seeding after a restart need nobody else.
- Run again, `get` mends a file that it saved and that has changed without changing size: that is what rot looks like.
  A changed size looks like an edit, and is refused. `verify` mends both, and keeps what it replaces.
- A shared file with a new time of modification is hashed again and gives a new link. With the old time it keeps the
  link, and its changed pieces count as damaged.

## Reading back

At first, what a run had written was never read again; then only if the download had taken over 45 s. So a shorter one
**saved wrong bytes** if its draft rotted, or if another program wrote over a small file. Now `publish` takes no piece
that has not been read back, which is the store's rule and needs no timing to hold.

Large files are read while the download ends, from the moment when a disk of 100 MB/s would just finish with it. Small
files are read by `publish` itself. `yardstick/judge.py run yardstick/workloads/sprint.json --seed N`, in seconds, on a
busy machine:

| how | with | without | load, of 32 cores |
|---|---|---|---|
| hash every piece again | 23.2, 22.7, 24.4 | 19.3, 20.0, 19.8 | about 25 |
| a CRC for each piece | 21.3, 20.1, 27.1, 19.9, 22.6 | 19.9, 21.7, 21.4, 18.6, 21.3 | 23-73 |
| a CRC for neighbouring pieces | 22.3, 24.1, 24.7, 22.4, 26.3, 27.8, 19.2 | 21.3, 22.6, 21.0, 22.2, 22.5, 21.8, 24.2 | 33-140 |
| **the same, and one read for several** (kept) | 19.7, 19.6, 24.2, 22.9, 19.5, 21.6, 19.6 | 18.8, 19.8, 18.9 | 17-52 |

Hashing is cheap, so our guess is that the first lost its time in handing the interpreter between threads, some twenty
times for each piece. The later rows are too noisy to rank, though reading back is the slower in 12 of their 15 pairs.
So the last four runs were also timed from inside: the slow ones were slow before reading began, and the last third of
each went between 12% slower and 10% faster than the rest. We put the cost at 2 to 5%, where the processor is the limit.
One run of the third row spent 1.1 s of it on a gigabyte. A CRC finds accidents; it is no defence against another
program that means harm, which could as well write a moment after `saved`. The CRC has since been
[replaced by the manifest's hashes](bugs/saved_with_same_crc.md).

Reading small files early, and noting each one's time to see later writers, made many-files 37.4 s against 33.7. Reading
them last makes `publish` take 0.10 s instead of 0.01 for 520 files, and 2.7 s instead of 1.2 for 100,000
(`python -m lab.benchmarks.store`, under load).

All of this may be answered from the page cache. Rot beneath it is caught when served, at the next start, or by
`verify`.

## A path is not a disk

Scenes played on real processes found four faults on the download's side, and reading the code for their kinds found
more.

**Files already in view were not read back.** A small file saved by `--only` could rot while the rest arrived, and `get`
still said `saved`. `publish` now reads every chosen small file wherever it lies, and watches large files in view as it
does drafts.

**Mending wrote to the user's inode.** We kept a copy of a changed file and mended the original, so a hard link or an
open editor lost whatever came later. Now the original is set aside and the copy is mended. That is two steps, and a
crash between them must cost neither the edit nor the good pieces. Moving the original first leaves a moment with no
file at all. Copying first leaves the file both in view and in the draft, which is what somebody else's file looks like.
We copy first, under a marker that says which it is.

**An empty folder is an absent disk or a cleared one.** The code guessed "cleared" at a restart, and fetched everything
onto the disk under the mount point; while running it guessed "absent", and waited for ever. Device numbers cannot
decide: a bind mount shares its parent's, and a USB disk's changes with each plugging. The mount point can rule out
"cleared", but not show it, since another disk may be mounted in the same place. So the daemon always waits, and looks
every 3 s. It begins afresh only if it is asked and the mount point is the one it recorded. A `get` without a daemon has
no record of its last run, so each home also notes the mount points that it has saved to, and begins nothing under one
that is now empty or gone.

**One read error dropped good pieces**, as suspected: EIO counted as damage. Counting it as passing would stall on a bad
sector for ever. It is damage now once the same spot has failed three times while the manifest beside it could be read,
and every piece is read a second time before it is forgotten. Three is a guess; no failing hardware was measured. SQLite
can report a read error as corruption, for which we delete the ledger, so that verdict is also asked for twice.
