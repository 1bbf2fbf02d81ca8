# `verify --no-repair` gave a restored schedule its permission to undo edits

**Found by.** An independent tester of an earlier fix.

**How it showed.** A home with a `--repair` schedule was restored after a redaction, and rightly only reported it. Once its owner had run
`verify --no-repair`, the next scheduled check put the unredacted text back. Replacing the schedule with `--no-repair` did not withdraw a
backup's permission either.

**Cause.** The command sets `insist` if either flag is typed, and the code that [tracks the permission](restored_schedule_undoes_accepted_edits.md)
looked at `insist` alone.

**Fix.** `FixityCheckOptions` drops `insist` unless `repair` is set. That also covers stored schedules and callers of the API.

**Test.** `test_a_check_without_repairs_does_not_bring_a_restored_home_up_to_date`, and the test after it.

**Cost.** None.
