# Rot in a file that had been corrected and shared again was never repaired

**Found by.** An independent tester of the clients.

**How it showed.** A file was corrected and shared again, without `verify --accept`. Later one bit of it rotted. `verify` called that
a deliberate change, and neither it nor `--repair` fetched the file, so readers of the latest link could not get it from this home.

**Cause.** A check compared the file's size and date only with those of the baseline's version.

**Fix.** A changed file is also compared with the latest link's version. If it has that version's size and date but not its content,
that version is restored. The check still fails and names the file until the edit is accepted, as it does without the rot.

In `second_rot_in_a_moved_downloads_shared_edit_is_accepted`, the repaired file's new date was not recorded if the download had been moved
and linked, so its next rot was accepted. Dates are now recorded under the real path.

**Test.** `test_rot_in_an_edit_that_was_shared_is_repaired_to_that_edit`.

**Cost.** Each check reads such a file twice, until the edit is accepted.
