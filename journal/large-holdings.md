# Large holdings

Scans come as very many small files, on which we took 7 to 14 times as long as ordinary tools. One step of `share` was quadratic, and
a daemon with 1,400 downloads in one folder was silent for minutes after a restart. `python -m lab.benchmarks.holdings` times all of these.

## The first changes

| cost | cause | change | rejected |
|---|---|---|---|
| `get` waits for syncs | Each `fsync` waits for the disk to empty its cache. | Up to 16 threads (now four) sync a batch, and the system empties the cache once for all that wait. | `syncfs`, which waits for other programs. A spool file, since the files must be synced anyway before they get their names. |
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
Larger runs of the benchmark's `files`, `downloads` and `collections` starved and were ended, so no row was measured at its full size then. [That came later](#at-full-size).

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
had no event loop to contend with. [Later runs](#syncing-small-files) found where they gain.

With 1,500 downloads in memory, a restarted daemon answered after 1.8 s, another `get` took 0.14 s, and a later `list` 0.04 s, in one run.
Before that, one with 2,000 had answered 9.6 s (4.2) after a restart, in one run. The search for earlier updates still took most of its workers' time then, and has since been shared.

## The second changes

They followed sampled profiles of the real commands at full size. Those were taken on a busy machine, so a share of a profile is all that most have by themselves.

| cost, in the profile | change |
|---|---|
| Walks made a `Path` for each entry: 1.1 s a walk of 100,000, of which `get` and `verify` make up to two. A seed's check did too: 2.1 s. | Both use `Disk.examine`. |
| A new seed read its link's record back, and parsed the manifest again: 1.5 s of a large `share`, and 7.8 of 85 s for 5,000 collections. | It is given the scan's result. |
| Looking for other paths' caches, one name at a time: 0.8 s. | A large collection lists the cache once. |
| The index of known files was filled row by row, in random order: 2.1 s. | It is filled in order, 128 rows at a time. Its own gain was not measured. |
| `get` again read every file's generation: 1.1 s. | An untouched file keeps its recorded one. |
| The hashing thread copied each byte twice. | It reads up to 1 MiB straight into the shared memory, for up to seven helpers. |
| A gateway opened the ledger for each piece (1.1 of 7 s a GB), parsed the link (5%), and joined each run of pieces. | Proofs are read 32 at a time, and the other two are gone. |
| The interpreter's last collection, and those during imports: 0.04 s of each command. | Neither runs. |
| An update and a bag made paths that only folders needed. | Updating 10,000 files went from 5.3-5.6 to 4.5-4.7 processor seconds, and their bag from 2.1-2.5 to 1.7-2.0. |

Using the listing's inode numbers in `hash_files` would save 0.3 s. It was undone, because the tests of files in doubt rot a file through `inode_and_ctime`.

## Syncing small files

The first table has microseconds for a file of 1 kB, written and synced 6,144 at a time by a bare script, with processor time in brackets.
The disk was virtual, with ext4 and no journal. The busy runs had other programs syncing to it.

| design | quiet disk, one run | busy disk, three runs |
|---|---|---|
| one thread | 159 (93) | 1,119, 762, 615 (110) |
| write, then sync in 4 threads | 126 (111) | 237, 129, 201 (93) |
| write, then sync in 16 threads | 126 (168) | 129, 105, 123 (100) |
| start the writeback in the 4 threads too | | 145, 126, 177 (85) |
| one thread syncs a quarter of the batch behind the writer | | 1,276, 634, 567 (104) |
| 4 threads each write and sync | | 107, 171, 180 (105) |
| 4 processes each write and sync | | 147, 184, 111 (104) |
| no sync at all | 31 | 72, 39, 31 (35) |

These are the seconds of a whole `get` of 25,000 files, in turn, on the busy disk.

| design | elapsed | processor |
|---|---|---|
| one thread | 11.4, 27.2, 32.3 | 7.8, 8.8, 9.0 |
| **4 threads** | 9.1, 14.5, 16.5 | 9.0, 8.2, 8.1 |
| 16 threads | 12.3, 16.8, 16.0 | 8.2, 8.4, 8.1 |
| 4 threads that sync during the writing ([patch](../lab/experiments/overlapped_syncs.patch)) | 18.9, 14.9, 18.0 | 10.7, 9.5, 9.6 |

So threads gain where a sync is slow, and sixteen cost much processor time where it is quick. Four are kept. The run below still had sixteen.
Overlapping was a wrong guess: the writer then spent 12 s in creating files, probably waiting for folder blocks that the syncs were writing.
Helper processes gain nothing over threads. **No design got a file below 105 microseconds, since each sync waits for the disk.** Only `syncfs`
avoids that, and it waits for other programs. Using it only while the system has little unwritten data was considered, and not built.

## At full size

[The manual](../docs/performance.md) has the rows and their method. These are the elapsed seconds of each trial at 6f61e42e, on an idle machine on which all sections ran at once.
A limit of 570 s cut some trials off.

| row | fc2e646a | now | what separates it from its roofline |
|---|---|---|---|
| `share` | 32.3, 26.0 | 17.5, 11.0, 11.8 | Hashing is 3% of it. The rest is about ten passes in Python over every file: two listings, the manifest's encoding and checks, the index of known files, the review's stamps and four records. |
| again | 4.5, 3.6 | 2.9, 2.0, 2.2 | One listing with its checks of names, 1.1 s, and two commands' starts. |
| `get` | 56.7, 46.5 | 46.9, 36.4 | It took 47-60 processor seconds, against 35-44. The disk's floor is 13 s, and the audit adds 4. Each of the writer's six system calls a file also gives up the interpreter's lock to the event loop. |
| `get` again | 22.8, 23.4 | 11.2, 9.0 | It scans twice, and reads small files twice. |
| `verify` the download; the share | 18.7, 24.9; 12.8, 14.7 | 6.8, 5.7; 6.8, 6.8 | Parsing the manifest, two walks, and a `Path` for each file that is read. |
| `share`; `verify` 8 GB | 9.8, 9.1, 9.6; 9.5, 9.4, 8.8 | 2.9, 2.8, 2.8; 2.4, 2.2, 2.2 | That is 2.8 and 3.6 GB/s with the command's start and the announcement, which take about 0.9 and 0.5 s for a tiny input. Threads, helpers with copies, and direct reads have been tried. |
| the same for 2 GB in files of 2 MB | 3.6, 3.4, 3.3; 3.0, 3.0, 2.6 | 2.2, 2.0, 2.0; 1.7, 1.6, 1.7 | The helpers drain after each file. |
| publish 5,000 | 71.9, 67.0 | 66.5, 49.1, 55.5 | A scan costs 5 ms, spread over a dozen steps and three connections to SQLite. Announcements and their proofs of work take a third. |
| correct one | 20.5, 17.0 | 24.2, 19.8, 17.7 | **No gain.** Two thirds of the daemon's time went on first announcements that were still under way. |
| gateway, 1 GB | 10.6, 7.7, 9.3 | 6.1, 5.5, 5.1 | Three threads share the lock: a third each for reading and hashing, the node's loop, and HTTP. Each piece is still a task of its own in two of them. |
| 500 downloads: ask for all; restart; one more | 39; 5.7; 0.10 | 14; 1.5; 0.16 | See below. |
| `status`, ten times | 2.19, 2.20, 2.55 | 1.28, 1.33, 1.54 | Python, `click` and `logging` are 0.06 s of each. |
| `catalogue subscribe` | 5.1, 5.2, 5.2 | 1.9, 1.6, 1.9 | A cold `get` of 1 kB takes 1.3 s. Two loops then poll every 0.25 s, and waking them was not tried. |
| five cold `get`s of 1 kB; of 20 MB | 6.7, 6.6, 6.9; 14.6, 15.8, 15.0 | 7.1, 6.1, 7.0; 16.4, 13.8, 15.7 | They are no slower, within the spread. |

**10,000 downloads were not measured,** because asking for them did not end in time. Each request lists the folder of records three times, in search of
interrupted swaps, which was 55% of the daemon's time with 8,000 records. So a series of requests grows with its square. The journals need a folder
of their own, which changes the format of a download folder. A restart does not list it for each download.

**Holding back the announcements** during a publisher's request ([patch](../lab/experiments/respite.patch)) showed no gain in one pair on an overloaded machine: correcting
one of 2,000 titles took 8.5 processor seconds with it, and 8.4 without. It deserves a run on an idle one. The correction also validates and lists every path,
at about 1.5 ms each, so 3 s needs an edition that is signed without a review of unnamed paths. That was not built.

## The other commands and calls

The benchmark's `others` ran at 6f61e42e with 5,000 files and 100 collections, and with four times as many. These are its slowest rows, in seconds. All others took under 0.6.

| | small | large |
|---|---|---|
| `get --update` | 4.1 | 15.9 |
| `verify --accept` | 1.8 | 7.4 |
| `share --exclude` | 1.9 | 6.7 |
| `get` | 2.5 | 6.6 |
| `bag`; `verify` of the bag | 1.6; 1.2 | 6.1; 3.7 |
| `share` with one more file | 0.9 | 3.2 |
| `files`; `get --only` | 2.0; 2.4 | 3.1; 2.5 |
| the API's `look`; `preview_edition` | 1.1; 0.17 | 1.3; 1.35 |
| `catalogue subscribe`; `update` | 1.3; 1.1 | 1.3; 1.0 |

Only the update and the bag were improved afterwards, by a sixth each. `preview_edition`, and `export` and `home` at under 0.2 s, grew eightfold or more in this one run, which was not looked into.

The page was timed only through those calls. `lab.benchmarks.browser` ran twice on an overloaded machine, and each time a photograph failed to arrive: within 120 s, and then within 30 s,
while the page said that the network was busy. The cause is not known.
