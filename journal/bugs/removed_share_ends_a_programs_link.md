# Removing a share from the daemon also ends a program's link

**Found by.** An independent tester of [the store](../attacking-the-store.md).

**How it showed.** A daemon and a Python program shared one folder from one home. After `lanternfish remove`, the program stopped
serving it too.

**Cause.** A folder's links belong to the home, and not to a process. `remove` ends them, and every process obeys that.

**Fix.** Open. The program has to share the folder again.

**Test.** `test_removing_a_share_from_the_daemon_leaves_a_programs_own` in `tests/client/test_home_in_use.py`, an expected failure.

**Cost.** None.

**Failed attempts.** None was built. If the program kept the link, somebody who removes a share in order to take it down would leave
it served, by a process that `list` does not show.
