# Interrupted commands exited with 1, and a `ping` that nobody answered with 0

**Found by.** An independent tester who checked the promises with real processes.

**How it showed.** After Ctrl-C, `files`, `share`, `catalogue publish` and `catalogue mirror` exited with 1 where 130 is promised,
so a script could not tell that from a failure. `ping` of a link without a seeder exited with 0.

**Cause.** Every early stop was reported as a refusal, and `ping` had no goal.

**Fix.** A command notes which signal stopped it. Before its goal, Ctrl-C gives 130 and SIGTERM gives 1, but `get` gives 1 for both,
as promised. The goal of `ping` is one `pong`. At first, `doctor` and a `verify` that was repairing still gave 130 for SIGTERM.

**Test.** `test_ctrl_c_before_the_goal_gives_130_except_for_a_download` and
`test_a_repair_that_sigterm_stops_has_failed_and_was_not_interrupted`.

**Cost.** None.
