# Progress fell after a restart with a home that was behind

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `old_home_reports_stale_progress` and `full_disk_makes_progress_fall`, a restarted daemon listed
fewer verified bytes than it had before, although none was lost.

**Cause.** It answered from the figures in its home, which were old or could not be written, before it had read the
download's ledger.

**Fix.** At a start, each unfinished download reads its figures from its ledger, even if it is paused or queued, and
answers wait for that.

**Test.** In `tests/client/test_destinations.py`: `test_progress_does_not_fall_with_a_home_that_is_behind`.

**Cost.** The first answers wait for up to 5 s. A download whose disk has not answered by then is listed without a total
until it does.

**Failed attempts.** The first version read only unfinished downloads. The model-based test then found an old home that
called a completed copy partial. A saved part is now read again too, and a copy that the home calls whole is compared
with its `saved` record (`test_an_old_home_does_not_call_a_completed_copy_partial`,
`test_an_old_home_does_not_call_a_partial_copy_whole`).
