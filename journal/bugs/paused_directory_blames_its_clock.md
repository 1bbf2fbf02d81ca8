# A directory that had been paused blamed its clock

**Found by.** The independent check of the promises.

**How it showed.** After a pause of 15 s, a directory of a `--testing` network told its operator to correct a clock that was right.
After their machine had been suspended for 13 s, three directories each said that its own clock was ahead of the others'.

**Cause.** Its colleagues' messages had waited in its socket, and their times were compared with the time at which they were read.
The monotonic clock does not count a suspension, which therefore looked like a jump of this directory's clock alone.

**Fix.** A directory whose regular timer was late, or whose clock has jumped, gives no such warning until those comparisons have expired, which takes two periods.

**Test.** `test_an_authority_that_was_paused_blames_its_clock_only_if_that_is_wrong` and
`test_authorities_that_were_suspended_together_do_not_blame_their_clocks`.

**Cost.** After a pause or a jump, a true warning comes up to two periods later. As before, a suspension can also make a directory late for
one vote. If a majority is, that period has no list, and `periods_without_list` counts it when it ends.

**Failed attempts.** None.
