# A seeding download that had lost a file counted as whole

**Found by.** An independent tester of the gate.

**How it showed.** The last copy had `at_risk: false`.

**Cause.** [The first fix](one_folder_counts_as_two_seeders.md) heeded only the checks of shares.

**Fix.** It heeds those of downloads too.

**Test.** `test_a_download_that_has_lost_a_file_is_no_copy` in `tests/client/test_counting_copies.py`.

**Cost.** None.

**Failed attempts.** None.

## So did a mirror's copy

**Cause.** A mirror looked only for each copy's folder.

**Fix.** It looks for the files, in turn, and fetches a copy that has lost one again.

**Test.** `test_a_mirror_that_has_lost_a_file_is_no_copy` in `tests/client/test_counting_copies.py`.

**Cost.** Up to 500 more `stat` calls a second, as for saved downloads. A mirror of a million files notices a loss within
about half an hour if its collections are of like size, and later in a much larger one.
