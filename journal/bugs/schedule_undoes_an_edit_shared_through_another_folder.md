# `--repair` undid an edit that had been shared through a subfolder or a parent

**Found by.** An independent tester of the fixes to publishing.

**How it showed.** A folder had a schedule with `--repair`. A file in it was redacted, and its subfolder was shared. The next check put the
earlier text back, so the folder's link served it again, and nobody could finish the new link.

**Cause.** A repair consulted only the links of the very path that it was given.

**Fix.** `--repair` leaves a file alone if the latest link of an overlapping share has another version of it than the baseline. A version that
the checked path has itself shared and then replaced is outdated, and counts only while the file has that content. Such a repair also stops if
an overlapping path gets a new link before the files are swapped in.

Open: a *removal* that is shared only through another folder is still undone. Links have no dates, so a link without the file cannot be told
from one that is older than the file, and honouring both would stop lost files from being restored. No fix has been tried, for lack of time.
Recording the order in which links are issued should allow one.

An independent tester of this fix found two more open cases with the same cause, which have the last two expected failures in the file below:

- `older_overlapping_link_stops_repair_of_a_lost_file` is new with the fix. Share a folder, edit a file, share its subfolder, and lose the file.
  `--repair` of the subfolder then refuses, and wrongly says that you have shared the change. `get` the subfolder's link elsewhere, and copy the file
  back. The fix was kept, because undoing a redaction is worse.
- `repair_brings_back_a_version_withdrawn_by_a_revert`: if a return to an earlier version was shared only through a subfolder, and the file is then
  lost, `--repair` restores the later version.

**Test.** `test_insisting_undoes_no_edit_that_an_overlapping_share_gave_out` in `tests/archive/test_rot_in_downloads.py`, and the two tests after it.
`test_insisting_undoes_no_removal_that_an_overlapping_share_gave_out` is the strict expected failure.

**Cost.** If an overlapping link has an old version that is in none of the checked path's links, `--repair` reports a change to that file
instead of undoing it. Corruption is still repaired.
