# A new home was told at once that UDP is blocked

**Found by.** The independent check of the promises.

**How it showed.** On a line that worked, `ping` in a new home advised trying another network, 0.6 s after its start.

**Cause.** The advice was given whenever no directory had answered yet. Other commands hid that by reporting later.

**Fix.** It is given only after five seconds of silence. Until then, the cause is that no directory has answered yet.

**Test.** `test_a_newcomer_is_not_told_that_udp_is_blocked_before_anybody_could_have_answered`.

**Cost.** None.

**Failed attempts.** With ten seconds, a seeder whose line was cut reported two causes in a row, the first without the advice.
