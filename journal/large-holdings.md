# Large holdings

Scans come as very many small files, on which we took 7 to 14 times as long as ordinary tools. One step of `share` was quadratic, and
a daemon with 1,400 downloads in one folder was silent for minutes after a restart. `python -m lab.benchmarks.holdings` times all of these.

## What was changed

| cost | cause | change | rejected |
|---|---|---|---|
| `get` waits for syncs | Each `fsync` waits for the disk to empty its cache. | Up to 16 threads sync a batch, and the system empties the cache once for all that wait. | `syncfs`, which waits for other programs. A spool file, since the files must be synced anyway before they get their names. |
| One manifest parsed up to six times | Each step of a check reads the download's record again, on purpose. | Equal manifests are one object for as long as any is in use. | Parsing on first use, which might fall on the event loop. |
| Passes over every file | A `Path` costs as much as the system call, and `get` and `verify` made up to seven calls to `stat` for a file. | The last step of a download uses its scan's entries. Dates are compared folder by folder, and a file's generation is read only if its change time is later than the record. | Strings in place of paths throughout `Disk`. `pathlib`'s private constructors. |
| Known files | Two queries for each file, each with its own lock, decoded every namesake. | One transaction asks for 400 traits at a time. Files with one name, size and date share one reading of their namesakes. | A limit on namesakes, which would let rot pass. |
| Other steps of `share` | Four of them made a path for each file, to compare it with records that seldom exist. | They look for the records first. | |
| Hashing on one core | Threads [queue for the interpreter's lock](unchanged-paths.md#hashing-on-several-cores). | Up to four helper processes hash pieces that the caller has read into shared memory. | Helpers that read, which would make a spinning disk seek, and could hang. `multiprocessing`, which runs a user's script again. Hashing in C, which needs our own binding of OpenSSL. |
| Many downloads in one folder | Each save, check and request read every record there. | A record's name is a hash of its manifest, so a process remembers which collection each belongs to. | An index on disk, which earlier releases and a person who moves records would not keep. |
| A daemon's start | Every download started a thread at once, and `list` waited for all. | Those that run or are shown read their ledgers at once, and the others 64 at a time. | |
| Each new link | Parsing it compiled a regular expression. | A text that is just the link needs none. | |
| The gateway | Each piece was hashed twice, and waited for three turns of the node's loop, of up to 20 ms each. | It is hashed once. A fast response reads and sends up to 16 pieces at a time. | Skipping the check that a collection is still offered. |
| `catalogue subscribe` | It always waited 4 s for slower ring relays. | Like a publisher, it stops once it has a quorum and has read all three. | |
| Every command's start | All commands' modules were imported. | Only the one that runs is. | |

## Measurements

All are from a machine with two to ten runnable processes for each core, so processor seconds mean more than elapsed ones. Old is fc2e646a. Each cell has three runs.
Larger runs of the benchmark's `files`, `downloads` and `collections` starved and were ended, so **no row was measured at its full size.**

The steps on small files were instead run in one thread, without a network, in memory, old beside new. These are the processor seconds of 20,000 files, times five.

| step | old | new | target, as a factor |
|---|---|---|---|
| `share` | 23.5, 22.4, 23.7 | 11.7, 12.2, 11.4 | 3.3, missed |
| `share` again | 1.5, 1.3, 1.4 | 1.4, 1.6, 1.5 | 2 s, unchanged |
| `get`, without the waits for syncs | 14.5, 14.6, 14.0 | 12.6, 13.4, 13.6 | 2.9 with them, probably missed |
| `get` again | 18.8, 18.5, 20.1 | 11.1, 10.1, 11.5 | |
| `verify` a download | 19.0, 17.9, 16.6 | 4.6, 4.6, 3.8 | 5, missed |
| `verify` a share | 11.7, 13.4, 10.4 | 7.3, 6.5, 5.8 | |

These are elapsed seconds, with processor seconds in brackets, of old and new in turn. All but the first are the benchmark's.

| step | old | new |
|---|---|---|
| One commit of 6,144 files to a virtual disk | 3.7, 1.8, 1.8 (1.05) | 1.1, 1.3, 1.2 (1.3) |
| `share` 300 namesakes | 1.9, 1.3, 1.3 (1.2) | 0.6, 0.6, 0.7 (0.5) |
| `share` 900 namesakes | 9.4, 5.9, 6.4 (5.5) | 1.0, 1.1, 0.9 (0.7) |
| `share` 2 GB in four files, with six helpers | 5.1, 2.8, 4.0 | 2.7, 2.1, 3.5 |
| `verify` them | 5.1, 2.9, 3.2 | 1.7, 1.8, 2.5 |
| A gateway serves 1,600 Mbit (two runs; the old release's third was ended) | 2.8, 3.3 (2.6) | 1.5, 1.7 (1.7) |
| `status` | 0.45, 0.26, 0.32 (0.28) | 0.21, 0.20, 0.21 (0.19) |
| `catalogue subscribe` | 5.7, 5.1, 5.3 | 2.1, 2.0, 2.1 |

**Each change by itself.** A row of the second table has one change, except the gateway's, which has two. In single runs, `verify` fell from 19.5 to 8.4
mostly by sharing the manifest, and then to 5.1 by comparing dates folder by folder. That also took `get` again from 16.8 to 11.8. The changes to `share` were
measured only together. In its profile, known files had been 35%, and the search for other paths' records 16%.

Whole commands on 10,000 files of 1 kB, on a virtual disk, once the machine had become quiet. The new release's third run was cut off.

| command | old | new |
|---|---|---|
| `share` | 2.5, 3.4, 3.3 (3.0) | 1.4, 1.4 (1.5) |
| `get` | 5.8, 6.0, 8.7 (3.7) | 5.9, 5.5 (4.8) |
| `get` again | 2.0, 2.6, 2.0 (2.2) | 1.4, 1.3 (1.3) |
| `verify` | 2.1, 2.1, 2.3 (2.1) | 1.0, 1.0 (0.9) |

**So `get` has gained nothing that these runs show, and costs a third more processor time,** probably in the syncing threads. They shortened a lone commit, which
had no event loop to contend with. If 100,000 files show the same, set `MAX_SYNCING_THREADS` to 1, or sync outside the interpreter.

With 1,500 downloads in memory, a restarted daemon answered after 1.8 s, another `get` took 0.14 s, and a later `list` 0.04 s, in one run.
Before that, one with 2,000 had answered 9.6 s (4.2) after a restart, in one run. The search for earlier updates still took most of its workers' time then, and has since been shared.

## What still separates them from the roofline

- **`get`** makes about 17 system calls and four paths for a file, where `cp` makes five calls. A commit writes and then syncs, and does not overlap the two.
  Writing through a folder's descriptor, and syncing before the file is closed, would need a `Disk` that takes batches.
- **`share`** lists the folder twice, writes two rows of the index for each file, and encodes its hashes for four records.
- **Hashing** is limited by the reading thread, which copies each byte twice and spent 0.5 s on a GB. 4 GB/s probably needs reads straight into the shared memory.
- **The gateway** still opens a mirror's ledger for each piece's proof, which is a quarter of a read, and parses the link for each piece.
- **`status`** reads the network file, to warn of a testing network, and so imports the cryptography. Deferring those imports saved nothing, and was undone.
- **5,000 collections** were not changed. In a profile of 1,000, proofs of work took 20%, announcements' handshakes 9%, scans 12% and the review 5%.
- **A request** still lists its folder of records several times. Of the other commands, only one small run exists, in which `get --update` cost the most.
