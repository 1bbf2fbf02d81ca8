# A request that was made without its disk was decided by the empty mount point

**Found by.** A tester of disks.

**How it showed.** An update that had waited for its disk then failed as if `--update` had not been given. In
`get_started_before_its_disk_is_mounted_waits_for_good`, a download took the returned disk for a wrong one, for good. Through a daemon, `get` refused
an unmounted disk, where the manual says that it waits.

**Cause.** Accepting a request recorded what it replaces, and its disk. The command waited first only for a disk that gave an error at the top of the
destination.

**Fix.** `why_disk_is_unfit` is the one test. It also covers a known disk that is not mounted, and saved records that cannot be read where an update
would find nothing else to replace. `get` waits until it passes, with or without a daemon, and the library refuses an update until then. A download
that has not begun accepts a disk that has been mounted below the one that it noted.

**Test.** The last two tests in `tests/client/test_absent_disks.py`.

**Cost.** A `get` that is interrupted during that wait has given its daemon nothing. The API and Python refuse such an update, and do not wait.

**Failed attempts.** Deciding again when the download locks its folder was rejected unbuilt. An update that had waited in the queue would replace an
edition that was saved after it was asked for.
