# A gateway refuses the name that a router gives it

**Found by.** The independent review of a58953ad.

**How it showed.** `box.lan` got status 403.

**Cause.** The pattern of local names lacks `.lan`, `.home` and `.localdomain`.

**Fix.** Open.

**Test.** An expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
