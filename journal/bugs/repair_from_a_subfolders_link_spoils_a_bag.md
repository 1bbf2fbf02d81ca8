# A repair from a subfolder's link put `.lanternfish` in a bag's payload

**Found by.** An independent tester of the fixes to publishing.

**How it showed.** A subfolder of a bag was shared, and `verify` of the bag repaired a file from that link. The rotten file was kept
inside `data`, so the bag was invalid and could not be shared. This was new with 5aa19a68.

**Cause.** A repair took its working folder from the path of the link, and not from the checked path.

**Fix.** A repair uses the checked path's working folder and lock, and keeps what it replaces under the checked path's names. The
exception is a shared subfolder on another disk, because files cannot be renamed across disks.

**Test.** `test_a_repair_from_an_overlapping_link_keeps_its_files_beside_the_checked_folder`.

**Cost.** The fix caused [the opposite bug](repair_of_a_bags_subfolder_from_the_bags_link_spoils_it.md), which has been fixed since.
