# A directory that had been paused blamed its clock

**Found by.** The independent check of the promises.

**How it showed.** After a pause of 15 s, a directory of a `--testing` network told its operator to correct a clock that was right.

**Cause.** Its colleagues' messages had waited in its socket, and their times were compared with the time at which they were read.

**Fix.** A directory whose regular timer was late gives no such warning until those comparisons have expired, which takes two periods.

**Test.** `test_an_authority_that_was_paused_blames_its_clock_only_if_that_is_wrong`.

**Cost.** After a pause, a true warning comes up to two periods later.

**Failed attempts.** None.
