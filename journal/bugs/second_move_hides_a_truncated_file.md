# After a second move, `verify` called a truncated file intact

**Found by.** An independent tester of the operator's tools.

**How it showed.** The file had been shared between the two moves.

**Cause.** Checks and moves both took the record of the first place.

**Fix.** Both pass over a record whose collection has since had a link elsewhere.

**Test.** `test_a_second_move_takes_the_record_of_the_second_place` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
