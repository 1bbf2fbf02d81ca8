# A daemon lost a command's proxy, or never got it

**Found by.** An independent tester of the core.

**How it showed.** Behind a proxy with a password, a download waited for good after `open`, after a restart, or after a later
command with another setting.

**Cause.** The setting was passed on once, by some commands, and replaced the one before.

**Fix.** `open` passes it on, and so does a command that finds its daemon again. A daemon tries the latest four.

**Test.** `test_open_tells_a_daemon_of_the_proxy`, `test_a_waiting_command_tells_a_restarted_daemon_of_its_proxy` and
`test_a_daemons_own_proxy_does_not_outrank_the_commands`.

**Cost.** None.

**Failed attempts.** The restart's first test used real processes, where a direct stream could open before the proxy was passed
on. It failed once under load.
