# Two thousand collections in 256 descriptors

**The problem.** Every download kept three descriptors for as long as it ran: its lock, its ledger and the ledger's log.
With a limit of 1,024, a daemon ran out at about 320 seeded downloads, and its control socket never accepted again.
macOS allows 256. Shares never held any.

**The rule.** A download holds its lock only while it may write. Once saved, it *rests*: it closes everything, and reads
each proof through a connection that lasts for that read and takes no lock. That is safe because every parcel is checked
before it is served. To mend damage it takes the lock again, and if the ledger has changed meanwhile it fails, to be
started afresh.

After a restart every saved download is opened and read back, so those take turns, 16 at a time, in a line of their own.
With the 32 that may be fetching, that is 144 descriptors, and one more each for the file in hand.

**What the full-size test found.** Descriptors were not the only wall. At a restart, 88% of the loop's time went on
looking over and encoding the whole library after each download's news, and circuits timed out meanwhile. News is now
gathered, and only changed records are encoded. Then 115 of the 2,000 stayed unannounced: a placement that had failed
was retried at a pace scaled to the seeder's size, which is right only when the collection is stored elsewhere. Lastly,
one run listed 1,999: two random ids of three bytes had collided, as they will in one such library of nine, and the
second transfer had replaced the first.

**Considered, and not built.**

| option | why not |
|---|---|
| Raise the soft limit, as `catalogue mirror` did | It only moves the wall, and the hard limit may be low |
| Close idle ledgers, and keep the locks | One descriptor each is still 2,000 |
| One lock file for each folder, with a byte for each download | A mirror gives every collection a folder of its own |
| A lock file that names a living process | Wrong across containers and on network disks, where a mistake means two writers |

**What it costs.** A second command may now claim a folder that a daemon is only seeding. After a restart, a collection
is not seeded until its turn comes, so sixteen very large ones hold up the rest for as long as they take to read.

    pytest tests/cli/test_many_collections.py

That is 1,500 small downloads and 500 shares on a real daemon. Sampled every 20 ms, it held at most 21 descriptors while
they were added, and 72 while it started again after being killed.
