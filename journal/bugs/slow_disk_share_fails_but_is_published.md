# `share` reported a timeout, and the daemon then published the folder

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `slow_disk_share_fails_but_is_published`, listing the folder took over 30 s. `catalogue publish`
had the same limit, and said only "Interrupted" after Ctrl-C. Separately, `get` beside a daemon exited if the home's
disk was full when it began.

**Cause.** The command applied one timeout to queries and to changes, although the daemon carries on with a change.

**Fix.** A command first checks that the daemon answers, and then waits for a change without a limit. If it is
interrupted, or the daemon stops, it says that the request may take effect all the same. `get` waits for room, and
repeats its request.

**Test.** `tests/daemon/test_remote.py`.

**Cost.** One more local round trip. A command whose own folder is on a hung disk waits until it is interrupted.

**Failed attempts.** None.
