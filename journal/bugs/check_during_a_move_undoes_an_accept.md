# A check of a new disk that was still empty undid earlier acceptances

**Found by.** An independent tester of the operator's tools.

**How it showed.** Once the copy was complete, a file whose removal had been accepted was called missing.

**Cause.** That check found no record, and so forgot which amendments the baseline had.

**Fix.** A baseline never forgets one.

**Test.** `test_a_check_of_a_new_disk_that_is_still_empty_undoes_no_acceptance` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
