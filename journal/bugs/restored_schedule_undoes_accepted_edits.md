# A restored home's scheduled repair undid edits that had been accepted and shared

**Found by.** An independent tester of the operator's tools.

**How it showed.** A daemon had a schedule with `--repair`, and its home was backed up. A file was then redacted, accepted and shared. Once the home
had been restored, the daemon fetched the earlier text from another seeder, put it back, and served it. The redacted file was only in `.lanternfish/replaced`.

**Cause.** The baseline, the links and the permission to undo edits all went back with the home.

**Fix.** [Only a person changes a person's files](../repair-plans.md).
No schedule undoes an edit, so no backup holds such a permission.

**Test.** `test_a_restored_schedule_undoes_no_accepted_edit_although_no_trace_of_it_is_left` in `tests/client/test_confirmed_repairs.py`.

**Cost.** A person must confirm such a repair.

**Failed attempts.** Two were tried, and neither was kept.

- At first the permission lapsed whenever the home's key file had a new change time. That missed a rollback in place, and took the permission away
  after every restore.
- Undoing nothing without a mark closed the case of the earlier release's backup. But every upgrade then took the permission away, so the schedule of an
  unattended mirror stopped restoring files. The case `upgraded` of `test_a_schedule_goes_on_undoing_edits_that_nobody_has_kept` failed.
