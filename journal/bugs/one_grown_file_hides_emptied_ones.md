# One file that had grown hid the files that a move had emptied

**Found by.** An independent tester of moves and checks.

**How it showed.** A share's symbolic link was pointed at a disk that had filled up during the copy. After a script's next share, the check
said intact.

**Cause.** Any longer file made the new place count as another collection, which has no baseline.

**Fix.** Emptied files outweigh it, if they are more than the longer ones.

**Test.** `test_a_file_that_has_grown_hides_none_that_a_move_has_emptied` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** At first one emptied file was enough. A second tester's folder for the next year, with one empty file, was then taken for a move.
