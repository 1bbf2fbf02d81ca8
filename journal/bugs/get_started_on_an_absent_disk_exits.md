# `get` exited, instead of waiting, if its disk was already read-only or disconnected

**Found by.** An independent tester of the core.

**How it showed.** A `get` was killed, and run again while its disk was mounted read-only, or was a network mount whose server had gone. It exited
with 1. The same fault a moment after the start was waited out.

**Cause.** Only a full disk was waited for while the destination was being locked, and making the request reads the destination's records too.

**Fix.** `get` makes its request only once the disk answers. Locking waits for a disconnected disk, and for a read-only one if the download
has been begun there. A new download to a read-only folder still fails at once.

**Test.** `tests/client/test_absent_disks.py`.

**Cost.** Repeating the `get` of a collection that is saved on a read-only disk now waits, instead of failing. `verify` works on such a disk.
