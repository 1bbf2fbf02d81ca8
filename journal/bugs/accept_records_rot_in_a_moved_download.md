# `--accept` recorded rot in a download that had been moved and replaced with a link

**Found by.** An independent tester of the clients.

**How it showed.** A download was moved to a larger disk, with a symbolic link in its place, and one bit rotted. `verify` took that
for an edit, and `--accept` recorded it as intact. Conversely, in `rot_in_an_excluded_download_blocks_accept`, rot in a download
inside an excluded subfolder of a share kept that share's edits from being accepted.

**Cause.** e5018780 looked for downloads only at the real path, whereas their record stays beside the link. It also ignored exclusions.

**Fix.** Downloads are looked for at both paths. Their excluded files count only if the baseline has them.

**Test.** `test_rot_in_a_download_that_was_moved_and_linked_is_not_accepted_and_is_repaired` and
`test_rot_in_a_download_that_a_share_leaves_out_does_not_block_an_acceptance`.

**Cost.** If the path has a symbolic link in it, `--accept` may read a download's unedited files once more.
