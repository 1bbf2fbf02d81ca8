# Losses from before a drain made the next cut far too deep

**Found by.** The project's own tests and measurements.

**How it showed.** `test_a_seeder_that_remembers_a_far_faster_line_does_not_keep_its_modem_full` failed after an
unrelated change. At e2e0ed49 the same scene fails with one seed of ten. The seeder fell to an eighth of its line for
ten seconds, and then overshot and filled its modem.

**Cause.** Neighbours still reported the heavy loss of the first overflow when a later cut was made, and that cut took
only the arriving fraction of a rate that was already right.

**Fix.** A queue that shrank during the last drain was not overflowing, so reported loss does not deepen the cut that
follows. The scene now passes with thirty seeds of thirty.

**Test.** The test above, in `tests/link/test_uplink_estimator.py`, and
`test_losses_from_before_a_drain_do_not_deepen_the_next_cut` beside it.

**Cost.** None.

**Failed attempts.** None.
