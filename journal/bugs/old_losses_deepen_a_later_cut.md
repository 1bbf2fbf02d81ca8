# Losses from before a drain made the next cut far too deep

**Found by.** The project's own tests and measurements.

**How it showed.** `test_a_seeder_that_remembers_a_far_faster_line_does_not_keep_its_modem_full` failed after an
unrelated change. At e2e0ed49 the same scene fails with one seed of ten. The seeder fell to an eighth of its line for
ten seconds, and then overshot and filled its modem.

**Cause.** Neighbours still reported the heavy loss of the first overflow when a later cut was made, and that cut took
only the arriving fraction of a rate that was already right.

**Fix.** A queue that already falls before a cut takes effect is not overflowing, so the loss reported with it is old, and
the line's rate is the delivered rate. The loss alarm also starts afresh when a long queue ends.

**Test.** `test_losses_from_before_a_drain_do_not_deepen_the_next_cut`, in `tests/link/test_uplink_estimator.py`.

**Cost.** None.

**Failed attempts.** Ignoring the loss whenever the queue falls. The delivered rate is then measured across the overflow,
with the dropped cells counted, and a line of 1 Mbit/s passed for one of 3.2.
