# A collection whose every file was cut short in its move was called intact

**Found by.** An independent tester of the operator's tools.

**How it showed.** It was one film, behind a symbolic link, and a script had shared it again.

**Cause.** A move was recognised only by a file that had kept its size.

**Fix.** Names suffice if the new place has the old one's name.

**Test.** `test_a_move_that_cuts_every_file_short_is_noticed` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
