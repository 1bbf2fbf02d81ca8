# A daemon stood still while nobody read its output

**Found by.** A tester of the shared node, on real processes.

**How it showed.** Once the events of `daemon --json` had filled their pipe, it seeded nothing, answered nothing, and ignored SIGTERM.

**Cause.** It printed on the event loop's thread. So did the warnings of a command's node.

**Fix.** Both write on another thread, as a relay does.

**Test.** `test_a_daemon_goes_on_while_nobody_reads_its_output` in `tests/cli/test_standpoints.py`.

**Cost.** While 100,000 lines are waiting, further ones are dropped.

**Failed attempts.** None.
