# Rot in an edit that was shared through a download's subfolder or parent was not repaired, and `--accept` recorded it

**Found by.** An independent tester of the fixes to checking.

**How it showed.** A file of a download was corrected, its subfolder was shared, and the file rotted. `verify` of the subfolder said to
name the download. That check took the rot for an edit, and after `--accept` it called the file intact.

**Cause.** A check consulted only the links and the hash cache of the very path that it was given.

**Fix.** A changed or added file is judged against the latest link of every shared path that contains it, and files are matched by
their real paths. If it has a link's size and date but no link's content, `--accept` refuses, and a changed file is repaired from
that link. An added file is reported as damaged, but is not fetched, since the checked path has no place for it in its record.

**Test.** `test_rot_in_an_edit_that_an_overlapping_share_gave_out_is_repaired`,
`test_rot_in_an_added_file_that_a_subfolder_gave_out_is_reported_and_not_accepted` and
`test_rot_that_only_an_overlapping_share_covers_does_not_block_an_acceptance`.

**Cost.** `--accept` reads a file once more for each other share that covers it. A check that finds a change also loads those shares' links.
A repair from a subfolder's link keeps what it replaced in a `.lanternfish` folder beside that subfolder.
