# A restored home's scheduled repair undid edits that had been accepted and shared

**Found by.** An independent tester of the operator's tools.

**How it showed.** A daemon had a schedule with `--repair`, and its home was backed up. A file was then redacted, accepted and shared. Once the home
had been restored, the daemon fetched the earlier text from another seeder, put it back, and served it. The redacted file was only in `.lanternfish/replaced`.

**Cause.** The baseline, the links and the permission to undo edits all went back with the home.

**Fix.** The working folder beside a collection already counted its acceptances. It now counts new links too, and each home notes the count that it
knows. While the two differ, the daemon's schedule repairs corruption, but only reports edits and removals. An explicit `--accept` or `--repair`, or a
new link, brings the home up to date. A command that is given `--repair` after a restore therefore still does as it is told.

**Test.** `test_a_restored_schedule_undoes_no_edit_that_was_kept_since` in `tests/client/test_restored_homes.py`.

**Cost.** A schedule with `--repair` makes the working folder at once, and a new link adds a byte to a file in that folder, if it exists. After another
home has shared or accepted the folder, or the working folder has been deleted, `--repair` may have to be given again.

**Failed attempts.** At first the permission lapsed whenever the home's key file had a new change time. That missed a rollback in place,
and took the permission away after every restore.
