# A restored home's scheduled repair undid edits that had been accepted and shared

**Found by.** An independent tester of the operator's tools.

**How it showed.** A daemon had a schedule with `--repair`, and its home was backed up. A file was then redacted, accepted and shared. Once the home
had been restored, the daemon fetched the earlier text from another seeder, put it back, and served it. The redacted file was only in `.lanternfish/replaced`.

**Cause.** The baseline, the links and the permission to undo edits all went back with the home.

**Fix.** A stored permission to undo edits lapses if the change time of the home's key is no longer what it was when the permission was given, or
if the home's age is unknown. The schedule goes on checking, and on repairing corruption, and `list` has a warning.

Open: a snapshot, or another rollback in place that leaves the key's file alone, [cannot be noticed](restored_home_serves_excluded_file_of_a_share.md)
in the home. A command that is given `--repair` after a restore also does as it is told.

**Test.** `test_a_restored_schedule_undoes_no_edit_that_has_been_shared_since` in `tests/client/test_restored_homes.py`. Its case `rolled back` is
the strict expected failure.

**Cost.** After a restore, a move to another disk or a change of the home's owner, `verify --every` must be given `--repair` again.
A schedule's record has one more optional field.

**Failed attempts.** None.
