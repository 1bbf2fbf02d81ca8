# Rot in a moved download that no daemon lists is shared as sound

**Found by.** An independent tester of the fixes to checks and restores.

**How it showed.** Release 0.2.0 refused it.

**Cause.** A home now forgets the hashes of such a download, so that whoever seizes it cannot confirm what it held.

**Fix.** Open. A record that moves with the download's folder would serve both aims.

**Test.** The expected failure `test_rot_in_a_moved_download_is_not_given_out_from_its_new_place` in
`tests/archive/test_rot_in_downloads.py` shows a home without those hashes.

**Cost.** None.

**Failed attempts.** [Matching by content](../files-in-doubt.md#a-failed-attempt-at-copies-with-new-dates-k24) was built, and needs the same
hashes. A record inside the folder was rejected there too.
