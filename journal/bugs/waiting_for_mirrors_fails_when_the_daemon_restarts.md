# `catalogue mirrors --wait` failed when the daemon restarted

**Found by.** A tester of the fixes to mirrors. [The roll call](dead_mirror_still_makes_it_safe.md) caused it, and no release had
it.

**How it showed.** It exited with 1 at once.

**Cause.** The wait had become one request, and its failure ended the command.

**Fix.** A question without an answer is asked again until the time is up.

**Test.** `test_the_wait_for_mirrors_outlasts_a_restart_of_the_daemon` in `tests/cli/test_mirrors.py`.

**Cost.** None.

**Failed attempts.** None.
