# One hung disk stopped a home from serving any collection

**Found by.** An independent tester of the network's core.

**How it showed.** A daemon shared one folder from a network disk, and another from a healthy one. The first stopped answering. Once a reader had
asked for its collection, a reader of the other got nothing for 120 s, while `list` showed both as `seeding`. After a restart, neither was offered.

**Cause.** All collections shared one job queue for reading pieces, one for opening links, one for checking files and one for hashing. Each queue
has one thread. They also shared the limits on links that are being opened, and on downloads that are rechecked after a restart.

**Fix.** Each seeded copy has its own queue for reading, and each disk has its own other queues and limits. A share's disk is found from the
system's list of mounts, without touching it (`disk_name` in `store/mounts.py`). A share whose disk has not answered for 20 s says so.

Only Linux lists its mounts. Elsewhere, the disk itself is asked. If that hangs, each path is approached from the top, with a queue for each folder,
so that the paths on the hung disk all wait at its mount point, and the others go on (`client/disks.py`). That was tested only in the simulator.

**Test.** `tests/client/test_hung_disks.py`.

**Cost.** One thread for each collection that was read in the last ten seconds, and up to three for each disk. Several disks may now be hashed
at once, which takes more memory. No format changed.

**Failed attempts.** At first the queue for reading was named after the link. A tester showed that a spare copy on a healthy disk then waited
behind the hung read of the share that it replaced (`hung_read_outlives_its_share`). Downloads had
[the same bug](removed_hung_download_blocks_another_get.md).
