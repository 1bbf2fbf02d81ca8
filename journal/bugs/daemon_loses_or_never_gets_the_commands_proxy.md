# A daemon lost a command's proxy, or never got it

**Found by.** An independent tester of the core.

**How it showed.** Behind a proxy with a password, a download waited for good after `open`, after a restart, or after a later
command with another setting.

**Cause.** The setting was passed on once, by some commands, and replaced the one before.

**Fix.** `open` passes it on, and so does a command that finds its daemon again. A daemon tries the latest four.

**Test.** `test_a_daemon_is_told_of_the_proxy_by_open_and_after_a_restart` in `tests/cli/test_without_udp.py`, and the last test
in `tests/runtime/test_streams.py`.

**Cost.** None.

**Failed attempts.** None.
