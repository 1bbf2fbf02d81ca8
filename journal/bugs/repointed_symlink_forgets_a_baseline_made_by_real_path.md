# A baseline that was made by the real path did not follow a symbolic link

**Found by.** An independent tester of the operator's tools.

**How it showed.** A file that only `verify --accept` had recorded was lost in the move, and the folder was called intact.

**Cause.** Only what links had recorded followed.

**Fix.** A first check at the new place begins with a copy of the former place's baseline.

**Test.** `test_a_baseline_that_was_made_by_the_real_path_follows_a_symbolic_link` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
