# An unconfirmed home reported a transfer as paused

**Found by.** The storm over whole machines, on seed 52005.

**How it showed.** A restored home said that a transfer was paused, which its backup did not have, before its owner had confirmed it.

**Cause.** A transfer that was removed after the backup comes back paused, and that reason was given ahead of the home's own.

**Fix.** Until the confirmation, every transfer reports only that it waits for the home.

**Test.** `test_an_unconfirmed_home_reports_only_that_it_waits_of_a_transfer_that_was_removed_later` in `tests/client/test_listed_promises.py`.

**Cost.** None.

**Failed attempts.** The storm's check was first widened to allow such a report. That failed the check's own test, and was undone.
