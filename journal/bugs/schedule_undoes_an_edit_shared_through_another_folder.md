# `--repair` undid an edit that had been shared through a subfolder or a parent

**Found by.** An independent tester of the fixes to publishing.

**How it showed.** A folder had a schedule with `--repair`. A file in it was redacted, and its subfolder was shared. The next check put the
earlier text back, so the folder's link served it again, and nobody could finish the new link.

**Cause.** A repair consulted only the links of the very path that it was given.

**Fix.** The latest link of an overlapping share protects a changed file from `--repair` if it has another version than the record, or lacks
a file that its rules do not leave out, unless that link is known to be outdated. It is outdated if it existed when a check last found the
path as recorded, or if a link with a higher serial number has the recorded version. A link's number is drawn when its scan begins, so no
clock is involved. Even an outdated link protects a file that has its content now. Where the order is unknown, the repair refuses and names the other share. A parent's link that has none of the
path's files protects nothing if some have come back, since the path's disk may have been absent. Such a repair also stops if an overlapping path gets a new link
before the files are swapped in. The rule is in `library/link_order.py`.

**Test.** `test_insisting_undoes_no_edit_that_an_overlapping_share_gave_out` and the other tests of insisting in
`tests/archive/test_rot_in_downloads.py`, and `tests/archive/test_link_order.py`.

**Cost.** A link's record gains a `serial`, and a checked path that overlaps a share gains a file `fixity/*.outdated`. Earlier releases
ignore both. The order is unknown among the links of an earlier release, and between a link and a later download or update, until the path has
passed one check. If a file is lost or edited before that, and an overlapping link has another version of it or none, `--repair` reports
it instead of restoring it. Corruption is still repaired. That refusal is an open bug, for which the only attempt is the one below.
`test_a_lost_file_is_restored_before_the_first_check_after_an_upgrade` is its strict expected failure.

**Failed attempts.** 557ca540 guessed the order from the checked path's earlier links, and took a version that was in none of them for a
later one. It still undid a removal, and an independent tester showed that it guessed wrongly in both directions:

- `older_overlapping_link_stops_repair_of_a_lost_file`: a folder was shared, a file was edited, its subfolder was shared, and the file was lost.
  `--repair` of the subfolder refused, and said that the loss had been shared.
- `repair_brings_back_a_version_withdrawn_by_a_revert`: a return to an earlier version was shared only through a subfolder, and the file was
  lost. `--repair` restored the withdrawn version.
