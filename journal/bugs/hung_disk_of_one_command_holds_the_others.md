# One command's hung disk, or its suspension, held up the others

**Found by.** A tester of the shared node, on real processes. The suspension was a known issue.

**How it showed.** A second `get` saved to a disk that hung. The first, on a healthy disk, said `saved` and never exited. If it was killed,
its lock outlived it, and every later command waited. So they did after a Ctrl-Z of the first command.

**Cause.** The first command's threads did everybody's disk work. A process neither ends nor gives up its locks while one of them waits for
a disk, or while it is suspended.

**Fix.** Once commands share a node and use another disk than the home's, a process of its own takes the node. The lock is held by a thread
that shares no descriptors, and so ends with a kill. A command or a program lets go of the node before Ctrl-Z stops it. [The
journal](../boundaries.md) has the alternatives, and what is left.

**Open.** While a command hashes a share or repairs, the node does not move, since that work would begin again. Another command's disk that
hangs in that time still keeps the first from ending. `test_a_command_that_is_hashing_does_no_work_on_another_ones_disk` is the expected
failure. Moving at once was tried for repairs, and cost them their whole check. Hashing would have to be resumable, for which time ran out.

**Test.** In `tests/cli/test_standpoints.py`, from `test_a_suspended_command_holds_up_no_other` to
`test_a_keeper_ends_with_the_last_command`.

**Cost.** Nothing for a command that is alone. Otherwise one takeover, and [one more process](../boundaries.md#what-it-costs).

**Failed attempts.** None.
