# Subscribing again to an outdated catalogue never ended

**Found by.** An independent tester of the clients.

**How it showed.** With the newest edition unobtainable, `catalogue subscribe` took a mirror's and said to try again later. The
next try waited for ever.

**Cause.** An update gave up only some time after an older edition had arrived, and none arrives if the best one is held already.

**Fix.** That time also starts once the newest is unobtainable and no better edition than the held one is left to try.

**Test.** `test_a_second_update_ends_although_the_newest_edition_is_still_unobtainable` in `tests/client/test_citing.py`.

**Cost.** None.

**Failed attempts.** None.
