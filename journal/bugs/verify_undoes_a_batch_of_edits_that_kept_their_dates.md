# A check undid nine edits of ten, although each file had been replaced

**Found by.** An independent tester of the operator's tools.

**How it showed.** A tool rewrote ten photographs of a download, and kept their sizes and dates. `verify` took nine for rot. The
edits survived in `replaced`.

**Cause.** ext4 gives each new file the inode that the last has just freed, so the files [seemed only to have changed
places](swapped_files_are_not_repaired.md).

**Fix.** The record of dates mixes each inode's generation into its number.

**Test.** `test_an_edit_that_has_the_inode_number_of_a_replaced_file_is_not_undone` in
`tests/archive/test_edits_that_look_like_rot.py`.

**Cost.** Each file is opened once more when it is saved or checked.

**Failed attempts.** None.
