# After a stay on a spare disk, a check by the real path calls an accepted edit damage

**Found by.** An independent tester of the fixes to moves and sharing.

**How it showed.** The collection was named by a symbolic link, through which the check was right.

**Cause.** The first disk [keeps a copy](accept_through_a_repointed_symlink_destroys_another_folders_baseline.md) of the baseline,
which learns nothing of acceptances made elsewhere.

**Fix.** A baseline that is left behind notes which one continues it. When a check with the later one finds the first place intact, the
collection is back, and the copy learns what was accepted. It goes on expecting any other file that is still there. An acceptance by the
real path ends the connection.

**Test.** `test_what_was_accepted_on_a_spare_disk_holds_for_the_real_path_afterwards` in `tests/client/test_baselines.py`, and the two
tests after it, which show that another folder's baseline is not harmed.

**Cost.** None. Nothing tells the home of the return until the symbolic link has been checked or shared again.

**Failed attempts.** Passing acceptances on to the real path mended only those made there. Replacing the copy whenever the link
returns was rejected, since it would again destroy another folder's only baseline.
