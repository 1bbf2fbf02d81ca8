# A preview of a new disk counted as the move

**Found by.** An independent tester of the operator's tools.

**How it showed.** The symbolic link was pointed back, and a file was excluded. After the real move, that file went out.

**Cause.** A record was copied only once.

**Fix.** It is copied at each review, until a link has been issued at the new place.

**Test.** `test_the_preview_of_a_new_disk_does_not_count_as_the_move` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
