# Rot in a recorded folder is not repaired once an overlapping folder has been shared

**Found by.** An independent tester of an earlier fix.

**How it showed.** `verify` recorded a folder that was neither downloaded nor shared. A file rotted, and `share` of the parent gave it out without a
question. `verify`, even with `--repair`, then reported the damage, but said that the change had been shared, and did not undo it.

**Cause.** Since 8860c725, an overlapping link with the present content counts as a confirmed edit. But `share` compares files only with other
shares and downloads, so this link needed no confirmation.

**Fix.** A share also compares its new files with the hash caches of the paths above and inside it, whether those were shared or only
checked, and refuses a file that is [in doubt](../files-in-doubt.md) there.

**Test.** `test_rot_in_a_checked_folder_is_not_shared_through_an_overlapping_one`.

**Cost.** The owner of an edit that kept its date must `touch` the file.

**Failed attempts.** An overlapping link objected to the repair of apparent rot only if a download or a link had the recorded version, since only then had the
owner been asked. The expected failure then passed, but a plain `verify` set out to undo a shared edit that had kept its size and date. That is worse, and the
change was dropped. `test_a_shared_edit_that_kept_its_date_in_a_recorded_folder_is_not_taken_for_rot` fails with it. After the share, the two cases leave the
same records.
