# `stop` missed a daemon whose socket a backup had replaced

**Found by.** An independent tester of the operator's tools.

**How it showed.** After a backup with `run/daemon.sock` was copied over a running home, `stop` said "It was not running", and the
daemon went on seeding.

**Cause.** The daemon listened on a file that had gone, and `stop` did not look at its lock.

**Fix.** The daemon looks at its socket's file each second, and listens anew if nobody answers there. `stop` waits while the lock
is held and nobody listens, and fails if that lasts.

**Test.** `test_stop_finds_a_daemon_whose_socket_a_backup_has_replaced` in `tests/cli/test_restored_homes.py`.

**Cost.** One thread, and one `lstat` a second.

**Failed attempts.** None.
