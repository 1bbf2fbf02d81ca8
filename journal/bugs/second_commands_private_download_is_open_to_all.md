# A download under `umask 077` was open to every account

**Found by.** A reviewer of the design, who then showed it on real processes.

**How it showed.** Beside any other command of the home, or through a daemon, it was saved with the modes 755 and 644.

**Cause.** The files were made by the node's process, under its own umask.

**Fix.** A download, a mirror and a check carry their caller's umask, and a daemon stores it with them. `CallersDisk` makes their files and
folders under it, whether it is stricter or looser than the node's. A folder's default access list still takes the place of any umask.

**Test.** `test_it_does_what_it_would_do_alone` in `tests/cli/test_every_way.py` compares every mode. There, each of the two umasks allows
something that the other does not. `tests/runtime/test_disks.py` covers a download's lock and ledger, which the first version had missed.

**Cost.** One `lstat` for each write, only if the two umasks differ. The stored requests have a new field, `umask`.

**Failed attempts.** Linux can give a thread its own umask, but only through `unshare`, which containers forbid.
