# An update waited for good behind a repeat of the last one

**Found by.** An independent tester who checked a record of clients' requests.

**How it showed.** A reader lost a file, and repeated `get OLD --update`, which found no seeder. `get NEW --update` then fetched
everything, and waited for "another command" in the same daemon.

**Cause.** An update stops an unfinished download of its folder, unless that is an update too. The repair counted as one.

**Fix.** A request counts as an update there only if the edition that it would replace is not its own.

**Test.** `test_an_update_does_not_wait_for_a_repeat_of_the_last_one` in `tests/client/test_download_reports.py`.

**Cost.** None.

**Failed attempts.** None.
