# `verify` could not check a disk with a `lost+found`, nor repair a folder in somebody else's parent

**Found by.** An independent tester of the clients.

**How it showed.** For an account other than root, every check of the top folder of an ext4 disk failed with "Permission denied".
So did every repair of a collection whose parent folder the account could not write to.

**Cause.** A check entered folders that hold none of the collection's files. A repair kept its working files beside the collection,
unless that was a mount point.

**Fix.** A folder that cannot be read is an error only if the collection has files in it, and otherwise counts as one added or
left-out entry. A baseline of files that were never shared leaves out an unreadable `lost+found`, but fails on any other
unreadable folder, which may hold part of the collection. If `.lanternfish` cannot be made or written to beside a collection that is
not a download, a repair makes it inside.

**Test.** `tests/archive/test_permissions.py`.

**Cost.** Two accounts, of which only one may write to the parent, use different locks for such a collection.
