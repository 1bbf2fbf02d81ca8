# Rot in an edit that was shared through a download's subfolder or parent was not repaired, and `--accept` recorded it

**Found by.** An independent tester of the fixes to checking.

**How it showed.** A file of a download was corrected, its subfolder was shared, and the file rotted. `verify` of the subfolder said to
name the download. That check took the rot for an edit, and after `--accept` it called the file intact.

**Cause.** A check consulted only the links and the hash cache of the very path that it was given.

**Fix.** A changed or added file is judged against the latest link of every shared path that contains it, and files are matched by
their real paths. If it has a link's size and date but no link's content, `--accept` refuses, and a changed file is repaired from
that link. So is an added file, since [a later fix](rotten_added_file_is_not_fetched.md).

At first `--accept` left the path's own latest link out of that comparison, and so refused a confirmed edit that had kept its size and
date (`overlapping_share_blocks_accepting_a_confirmed_edit`). It now consults that link too.

**Test.** `test_a_confirmed_edit_that_kept_its_date_is_shared_and_accepted_despite_an_overlapping_share`,
`test_rot_in_an_edit_that_an_overlapping_share_gave_out_is_repaired`,
`test_rot_in_an_added_file_that_a_subfolder_gave_out_is_reported_and_not_accepted` and
`test_rot_that_only_an_overlapping_share_covers_does_not_block_an_acceptance`.

**Cost.** `--accept` reads a file once more for each other share that covers it. A check that finds a change also loads those shares' links.
The fix also caused [a bug in bags](repair_from_a_subfolders_link_spoils_a_bag.md).
