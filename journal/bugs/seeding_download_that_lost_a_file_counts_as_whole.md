# A seeding download that had lost a file counted as whole

**Found by.** An independent tester of the gate.

**How it showed.** The last copy had `at_risk: false`.

**Cause.** [The first fix](one_folder_counts_as_two_seeders.md) heeded only the checks of shares.

**Fix.** It heeds those of downloads too. A mirror counts a copy until a reader or `verify` has met the loss.

**Test.** `test_a_download_that_has_lost_a_file_is_no_copy` in `tests/client/test_counting_copies.py`.

**Cost.** None.

**Failed attempts.** None.
