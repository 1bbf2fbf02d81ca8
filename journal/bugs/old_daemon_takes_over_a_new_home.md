# The daemon of a renamed home answered for a new home at the same path

**Found by.** An independent tester of the operator's tools.

**How it showed.** The new home's share went out on the old network, through the old guards, and `stop` no longer found the
daemon.

**Cause.** A daemon [listened anew](stop_misses_a_daemon_after_a_restore.md) whenever its socket had gone from the path, in
whichever home was there.

**Fix.** It listens anew only in the very folder in which it holds its lock.

**Test.** `test_the_daemon_of_a_home_that_was_set_aside_stays_out_of_a_new_one` in `tests/cli/test_restored_homes.py`.

**Cost.** None.

**Failed attempts.** None.
