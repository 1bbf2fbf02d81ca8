# A second move brought back an exclusion that had been lifted

**Found by.** An independent tester of the fixes to moves.

**How it showed.** An unchanged `share` ended the live link.

**Cause.** The first place's record knew only of the first move.

**Fix.** A record is passed over if its chain of moves leads to the present place.

**Test.** `test_a_second_move_brings_back_no_exclusion_that_was_lifted` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
