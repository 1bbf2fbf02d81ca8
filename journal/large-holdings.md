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
