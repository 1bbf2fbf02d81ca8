# A second update forgets where an unwatched one kept an edit

**Found by.** An independent tester of the fixes to downloads.

**How it showed.** It named only its own folder in `replaced`. The edit was in the earlier one.

**Cause.** The untold notice goes with the transfer that the update replaces.

**Fix.** An update repeats the untold notices of the downloads that it replaces.

**Test.** `test_the_next_update_says_where_the_unwatched_one_kept_an_edit` in `tests/client/test_download_reports.py`.

**Cost.** None.

**Failed attempts.** None.
