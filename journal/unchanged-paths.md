# Unchanged paths

A request read no untouched file, but it still listed each path twice, built its manifest three times, and rewrote its
records. Correcting one title among 5,000 collections therefore took as long as scanning them all.

Now a scan leaves a fingerprint of its inputs, and the review, which lists the files anyway, compares it. If the scan would
repeat itself, the path keeps its link.

| question | decision | rejected |
|---|---|---|
| What shows that nothing has changed? | Each file's name, size, date, inode number and change time, with the rules, the path's links and the hash cache's checksum. | The folders' dates, which an edit in place leaves alone. |
| How is rot kept out? | [As before](files-in-doubt.md). The link keeps its recorded hashes, and a check that finds rot changes the cache, and so the fingerprint. | Reading the files, which takes hours. |
| A disk without change times, or a file dated in the future? | That path is always scanned. | Reading such files during the review, which would delay the request's acceptance. |
| A separate command for descriptions? | No. One rule also speeds up the correction of one file. | A second way to sign an edition, with its own checks of exclusions. |
| Who is asked before collections are withdrawn? | A person at a terminal. | Everybody, which would stop existing scripts. |

## Measurements

These are from two cores of an overloaded machine, on which `find` took 2.3 times its usual processor time. Only the ratios mean much.
Files had 300 bytes. "Library" is the processor time of accepting, scanning and committing a request, without a network.

| task | with a full scan | now | target |
|---|---|---|---|
| `share` of 100,000 unchanged files through a daemon, elapsed | 74.6 s | 6.8 and 6.7 s | 2 s |
| The same, library | 20 s | 2.3 to 3.7 s, and 167 MB | |
| One description among 5,000 collections, library | 79 s | 4.1 and 5.0 s, and 112 MB | 2 s, missed |
| The same, with no link in memory, as without a daemon | | 9.3 s | |
| Refusing a million files | 54 s and 1.2 GB, on a quiet machine | 11 s and 229 MB | |
| Python's `open` among 100,000 files, elapsed | 6.2 s, which the first still takes | 0.09 to 0.11 s, then 1 s for the first read | 0.1 s |

What remains of a publication is spread thinly: each path is resolved four times, its rules are worked out four times, and the whole
catalogue is encoded and checked. Catalogues of 50,000 collections were not measured. A publisher also waited 4 s for slow ring
relays, and now stops once all three have been read.

A first scan spent half its time in two syncs of the hash cache. A path's first cache is no longer synced, since its link's record replaces it.

## Hashing on several cores

| design | MB hashed for each second of processor time |
|---|---|
| One thread | 560 to 830 |
| One thread reads batches of 1 MiB, and a pool hashes them | 260 to 430, through page faults and cold caches |
| Threads take turns to read a piece, and each hashes its own | 530 to 630 |

The machine never gave the process more than one core, so the gain in elapsed time is not measured. Reading is a quarter of the work and is
done in turn, which limits the gain to about four times. Files under 4 MiB are hashed by one thread.

**We chose those threads, and were wrong.** On 32 cores a first share of 5 GB took 17-25 s with them, against 5.9 s at 3331745e. On a busy
machine, 1 GB in memory took 2.3-2.4 s with eight threads and 0.9 s with one, twice each. Probably handing over the interpreter's lock costs
more than hashing a block of 16 KiB. One thread hashes again, and the threads are in `lab/experiments/hashing_threads.patch`.
Using every core would need processes, or compiled code that hashes a whole piece.
