# Losses from before a drain made the next cut far too deep

**Found by.** The project's own tests and measurements.

**How it showed.** `test_a_seeder_that_remembers_a_far_faster_line_does_not_keep_its_modem_full` failed after an
unrelated change. At e2e0ed49 the same scene fails with one seed of ten. The seeder fell to an eighth of its line for
ten seconds, and then overshot and filled its modem.

**Cause.** Neighbours still reported the heavy loss of the first overflow when a later cut was made, and that cut took
only the arriving fraction of a rate that was already right.

**Fix.** Open. The earlier estimator had a rule for it: a queue that shrank during the last drain was not overflowing, so
reported loss did not deepen the cut that followed. The line estimator applies the reported loss to every cut. Given
the same reports, it takes a line of 1 Mbit/s for one of 0.16, which is its floor. How often a whole network produces
such reports has not been measured.

**Test.** `test_losses_from_before_a_drain_do_not_deepen_the_next_cut`, in `tests/link/test_uplink_estimator.py`, is the
strict expected failure.

**Cost.** None.

**Failed attempts.** None.
