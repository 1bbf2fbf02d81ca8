# A daemon ignores a command's proxy

**Found by.** The independent review of a58953ad.

**How it showed.** `doctor` approved the proxy, and `get` then waited for ever.

**Cause.** The daemon reads only its own environment, and no command compares the two.

**Fix.** Open.

**Test.** An expected failure in `tests/cli/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
