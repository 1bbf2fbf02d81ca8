# A restored home's scheduled repair undid edits that had been accepted and shared

**Found by.** An independent tester of the operator's tools.

**How it showed.** A daemon had a schedule with `--repair`, and its home was backed up. A file was then redacted, accepted and shared. Once the home
had been restored, the daemon fetched the earlier text from another seeder, put it back, and served it. The redacted file was only in `.lanternfish/replaced`.

**Cause.** The baseline, the links and the permission to undo edits all went back with the home.

**Fix.** The working folder beside a collection has a random mark, and each home notes the mark that it knows. The daemon's schedule undoes edits only
while the two agree. Otherwise it repairs corruption, and only reports edits and removals. An acceptance, a new link or the end of such a schedule draws a
new mark. Only an explicit `--accept` or `--repair` brings a home up to date. A command that is given `--repair` after a restore, such as
`verify --every` without a daemon, therefore still does as it is told.

The first fix, ee7b9e78, counted acceptances instead, and an independent tester found four ways past it:

- A lost working folder read as a count of 0, which was also what most homes knew. Such a schedule now always has a mark, which never comes round again.
- A schedule from the earlier release had no working folder until its next check. The daemon now gives it a mark when it starts.
- A backup brought back a permission that `--unschedule` had withdrawn.
- A new link brought the home up to date before it was issued, even if the publication then failed.

The second fix, 3fab6629, took the page's change of interval for the end of a schedule, which then restored no more files. An independent tester found
this. Such a request now neither withdraws the permission nor renews it (the case `new interval` of
`test_a_schedule_goes_on_undoing_edits_that_nobody_has_kept`).

A tester of a later fix found that a link to a subfolder or a parent left the checked folder's mark as it was
(`restored_schedule_undoes_an_edit_shared_through_a_subfolder`). A new link now draws a mark for each of the home's shared paths that it overlaps
(`test_a_restored_schedule_undoes_no_edit_that_was_shared_through_another_folder`).
Another tester showed that this missed a download, or any folder that the home checks but has never shared
(`restored_schedule_undoes_a_shared_edit_in_a_download`). The link now also draws a mark for each overlapping path whose mark the home has noted
(`test_nor_does_it_in_a_folder_that_was_never_shared_itself`).

Open: the backup is from before this release's daemon first ran, and the collection has no mark, because the working folder was lost or because the
edits were kept before then too. The disk is then as after an ordinary upgrade. Likewise, a working folder that is restored along with the home agrees with it.
No fix is possible for that: the home and the working folder are then as they would be if the edit had never been accepted, and the schedule must undo such an edit.
No bytes are lost, since the edited files are kept in `.lanternfish/replaced`.

**Test.** `test_a_restored_schedule_undoes_no_edit_that_was_kept_since` in `tests/client/test_restored_homes.py`, and the eight tests after it.
`test_nor_does_it_once_the_working_folder_is_lost_too` and `test_nor_does_it_if_the_working_folder_is_restored_too` are the strict expected failures.

**Cost.** A schedule with `--repair` makes the working folder and an eight-byte file in it at once. `--repair` may have to be given again after another
home has shared, accepted or unscheduled the folder, or after the working folder has been deleted, as when a mirror drops a collection and later
fetches it again. Sharing the folder again no longer restores the permission.

**Failed attempts.** Two were tried, and neither was kept.

- At first the permission lapsed whenever the home's key file had a new change time. That missed a rollback in place, and took the permission away
  after every restore.
- Undoing nothing without a mark closed the case of the earlier release's backup. But every upgrade then took the permission away, so the schedule of an
  unattended mirror stopped restoring files. The case `upgraded` of `test_a_schedule_goes_on_undoing_edits_that_nobody_has_kept` failed.
