# A daemon's stale proxy outranked the command's

**Found by.** An independent tester of the core.

**How it showed.** `doctor` said that TCP works, and `get` waited for good.

**Cause.** The command's variables were merged into the daemon's, where one of a higher rank won.

**Fix.** They are read by themselves.

**Test.** `test_a_daemons_own_proxy_does_not_outrank_the_commands` in `tests/runtime/test_streams.py`.

**Cost.** None.

**Failed attempts.** None.
