# A publication that meets a hung disk blocks every later one

**Found by.** An independent tester of the fixes to hung disks.

**How it showed.** A later `catalogue publish` of a healthy disk alone waited in silence.

**Cause.** All publications are validated on one queue, which keeps their order.

**Fix.** A publication waits only for earlier ones that are moving (`client/publication_line.py`). One that has been overtaken is
refused inside its transaction if its disk ever answers, so it cannot undo the later one. What it excludes or leaves out still
counts, as after any refusal.

**Test.** `test_a_publication_that_hangs_does_not_hold_up_one_from_another_disk` and the test after it, in
`tests/client/test_hung_disks.py`.

**Cost.** The later publication waits up to 20 s.

**Failed attempts.** None. Giving each publication the queue of its paths was rejected, since the earlier one could then commit
last.
