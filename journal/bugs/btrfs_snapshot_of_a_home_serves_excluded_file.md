# A home that came back with its old inodes passed for the original

**Found by.** The independent review of a58953ad.

**How it showed.** A home served an excluded file unconfirmed, after its btrfs subvolume was rolled back. In
`restore_goes_unnoticed_where_inodes_are_reused`, so did one that `tar` had restored on overlayfs.
An independent tester found a third scene, `original_home_comes_back_unnoticed`, in which a home was set aside and later moved back.

**Cause.** Only the stamp was examined. A snapshot keeps its identity, and overlayfs reuses inode numbers and shows no
generations. A subvolume was also taken for a mount point, and got no record.

**Fix.** [A record that is ahead of its home proves a restore](../restored-homes.md#numbered-changes). Mount points are told by
the system's list. Without a generation, Linux's birth time tells inodes apart, and without that an inode number proves nothing.

**Test.** `tests/library/test_restores_on_disks.py`, the case `from_a_snapshot` in `tests/client/test_restored_homes.py`, and the
model's scene `restoring`.

**Cost.** One more rename and sync for each change. On a Linux file system with neither generations nor birth times, `chown` needs
a confirmation. The stamp's and the record's names have a number, in format 5.

**Failed attempts.** None.
