# A daemon ignores a command's proxy

**Found by.** The independent review of a58953ad.

**How it showed.** `doctor` approved the proxy, and `get` then waited for ever.

**Cause.** The daemon reads only its own environment, and no command compares the two.

**Fix.** A command passes its proxy's variables to the daemon, which tries that proxy before its own until it stops. `doctor`
also says if the daemon is blocked.

**Test.** `test_a_commands_proxy_is_used_by_the_daemon` in `tests/cli/test_without_udp.py`.

**Cost.** One more method in the API.

**Failed attempts.** None.
