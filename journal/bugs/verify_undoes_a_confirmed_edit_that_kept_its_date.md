# A plain `verify` undid a redaction that had kept its size and date, although it had been confirmed and shared

**Found by.** An independent tester of an earlier fix.

**How it showed.** A folder and its subfolder were shared. A name in a file was overwritten in place, and the owner confirmed that edit when
sharing the subfolder again. `verify` of the folder, without `--repair`, then put the unredacted text back, and nobody could finish the new link.

**Cause.** A file with its recorded size and date counted as corrupted, and overlapping links were consulted only about other changes.

**Fix.** They are now consulted about corruption too. A file is left alone if the latest link of an overlapping share has its present content,
or had another version with its present size and date and is not known to be outdated. In the second case the edit itself has been corrupted, so
that version is restored if its link is known to be the later one. A waiting repair stops if a new link gives out the content that it would replace.

**Test.** `test_a_confirmed_edit_that_kept_its_date_is_not_undone_as_corruption` in `tests/archive/test_link_order.py`, and the two tests after it.

**Cost.** Corruption that an overlapping share has given out, as an earlier release could, cannot be told from such an edit. `verify` reports
it and names that share, but the owner must copy the good file back. To accept the edit for the checked path, its owner must `touch` the file.
[Rot in a folder that was only checked](rot_is_not_repaired_once_a_parent_is_shared.md) can be given out in that way by this release too, and
[an unconfirmed share](unconfirmed_share_brings_back_a_redacted_text.md) can still lead to the edit being undone.
