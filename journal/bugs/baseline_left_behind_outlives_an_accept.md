# After a stay on a spare disk, a check by the real path calls an accepted edit damage

**Found by.** An independent tester of the fixes to moves and sharing.

**How it showed.** The collection was named by a symbolic link, through which the check was right.

**Cause.** The first disk [keeps a copy](accept_through_a_repointed_symlink_destroys_another_folders_baseline.md) of the baseline,
which learns nothing of acceptances made elsewhere.

**Fix.** Open. Accept the edit again.

**Test.** `test_what_was_accepted_on_a_spare_disk_holds_for_the_real_path_afterwards` in `tests/client/test_baselines.py`, an
expected failure.

**Cost.** None.

**Failed attempts.** Passing acceptances on to the real path mended only those made there. Replacing the copy whenever the link
returns was rejected, since it would again destroy another folder's only baseline.
