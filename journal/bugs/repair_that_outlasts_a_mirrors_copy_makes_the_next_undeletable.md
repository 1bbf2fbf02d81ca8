# A repair that was running when a mirror deleted the copy made the next copy undeletable

**Found by.** An independent tester of the fixes to saved downloads.

**How it showed.** The mirror later fetched the collection again and marked it `.keep`. With a lower limit, it stayed at 215% of the
disk allowed, although the publisher was online.

**Cause.** The repair took its lock after the deletion, and so left `.lanternfish/name-HASH.lock` in the copy's folder. The mirror
took that file for a sign of a person's download.

**Fix.** The locks and marks that a mirror deletes with a copy do not count as a download either. Any file or download record still does.

**Test.** `test_the_lock_of_a_repair_that_outlasted_a_mirrors_copy_is_nobodys_download`. The mark that `--unschedule` leaves beside a deleted
copy had the same effect (`test_the_mark_of_a_cancelled_schedule_leaves_a_mirrors_next_copy_deletable`).

**Cost.** None. A copy that has already been marked `.keep` stays so.
