# `stop` misses a daemon whose home was deleted and restored under it

**Found by.** An independent tester of the operator's tools.

**How it showed.** A second daemon could start, and the first ran on.

**Cause.** The daemon's socket and lock went with the deleted folder.

**Fix.** A daemon holds the folder of its socket open, and stops within a second of that folder's deletion. It leaves a new
folder's socket alone.

**Test.** `test_a_daemon_whose_home_is_deleted_and_restored_can_be_stopped` in `tests/cli/test_restored_homes.py`.

**Cost.** One file descriptor.

**Failed attempts.** Listening anew in whichever folder is at the path [took over a new
home](old_daemon_takes_over_a_new_home.md).
A second tester found that it stopped without a word. It now logs why.
