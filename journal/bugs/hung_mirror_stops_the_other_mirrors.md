# One mirror on a hung disk stopped the mirrors on healthy disks

**Found by.** An independent tester of an earlier fix.

**How it showed.** A daemon mirrored one catalogue to a network disk, and another to a healthy one. It restarted while the first disk hung. A reader
of the healthy mirror got nothing in 140 s.

**Cause.** All mirrors shared one job queue for their folders, one for hard-linking editions, and the one for catalogues, on which they also read and
wrote the editions in their folders. Each queue has one thread.

**Fix.** Each mirror folder has its own first two queues, and the mirrors on each disk have their own queue for catalogues. A job that outlives its
mirror no longer subscribes, since an unsubscription does not wait behind it any more.

The mirror on the hung disk says why it waits, through [the watchdog](../hung-disks.md).

**Test.** `test_a_mirror_on_a_hung_disk_does_not_stop_another_mirror` and `test_a_mirror_whose_disk_hangs_says_so`.

**Cost.** More threads, and each disk with a mirror may hold one undecoded edition in memory. The limit of
[telling disks apart on other systems](hung_disk_stops_all_seeding.md) applies here too.

**Failed attempts.** None.
