# A stopped `verify --accept` went on in another process, and accepted the damage

**Found by.** A tester of the shared node, on real processes.

**How it showed.** Ctrl-C ended the command with "Stopped before the files were checked". Beside any other command, that one's process read
on, and recorded a truncated file as correct. In the scene `stopped_share_holds_up_the_next`, a share of 200 GB that had been stopped was
hashed to its end, and a tiny one waited behind it.

**Cause.** A job that had begun could not be cancelled, and one job both read a whole path and recorded the result. Only the end of its
process had ever stopped it.

**Fix.** A job reads or commits. `Host.await_reading` starts the first kind, which ends at the next piece or folder once its coroutine is
cancelled (`abandonment.py`). `FixityCheck.verify` only reads, and a live coroutine then starts `commit_and_log`. A caller that is stopped
during that step waits up to 1.5 s to report it. A command tells a daemon to `finish` its check before it exits. The daemon also watches the
connection, for one that is killed, as a tester showed in `terminated_verify_accepts_damage_through_a_daemon`. The turns of each disk belong
to the node, so a check that waits for another command's says so.

**Test.** `tests/daemon/test_stopped_requests.py`, and `test_an_interruption_ends_it` in `tests/cli/test_every_way.py`.
`test_a_daemon_accepts_nothing_for_a_command_that_has_been_killed` is in `tests/cli/test_standpoints.py`.

**Cost.** A check takes three jobs instead of two ([figures](../boundaries.md#what-it-costs)). A daemon no longer finishes a check whose
command has gone, and hashing that is paused or asked for again begins anew.

**Failed attempts.** Stopping every job at its reads was rejected unbuilt. A repair reads in the middle of its swap.
