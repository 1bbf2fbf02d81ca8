# One error in background work ended the node, and every command with it

**Found by.** A reviewer of the design, who then showed it on real processes. Testers of takeovers and of mirrors found the other scenes.

**How it showed.** A scheduled check met a disk that gave only errors, and the daemon exited, again at every start. An earlier storm had
seen such an exit, and excused it. In `seeded_part_crashes_whoever_takes_the_node`, a `get --only --seed` ended each process that took the
node with a `TypeError`.

**Cause.** A coroutine without an `on_end` raised into the event loop, so each had to foresee every error. Here one `stat` stood outside its
`suppress`, and an event with a dictionary in it was used as a key.

**Fix.** Both mistakes are mended, and neither would now end a node. A service runs under `Host.supervise`, which logs its failure and
starts it again after 10 s. A watcher of a request fails that request, and any other error in a session ends that session. A job for which
the system has no thread waits for one. In the simulator, anything but a disk's error still fails the test.

**Test.** `test_a_check_of_a_mirrors_failing_disk_fails_by_itself` in `tests/client/test_whole_home.py`, and
`test_a_saved_part_is_taken_to_the_next_node`, `test_a_bug_in_one_sessions_work_fails_only_that_session` and
`test_work_waits_while_the_system_has_no_thread_for_it` in `tests/daemon/test_shared_node.py`.

**Cost.** None. An exception in protocol code still ends the node, whose state can then no longer be trusted.

**Failed attempts.** None.
