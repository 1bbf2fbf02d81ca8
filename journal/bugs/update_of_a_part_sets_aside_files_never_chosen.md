# An update of a part keeps small files that were never chosen

**Found by.** An independent tester of the clients.

**How it showed.** After `get --only` and an update, `.lanternfish/replaced` had a small file that the owner had withdrawn, and a
notice spoke of an unfinished edition.

**Cause.** Small files that share a piece with a chosen one arrive whole in the draft. A retired draft keeps every complete file,
and does not record which were chosen.

**Fix.** Open. Nothing is lost or given out.

**Test.** `test_an_update_of_a_part_keeps_no_file_that_was_never_chosen` in `tests/client/test_download_reports.py`, an expected
failure.

**Cost.** None.

**Failed attempts.** None was built. Without that record, dropping such files could delete a last copy.
