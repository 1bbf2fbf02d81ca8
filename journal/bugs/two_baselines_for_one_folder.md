# A folder whose copy was checked before its symbolic link was repointed had two baselines for good

**Found by.** An independent tester of moves and checks.

**How it showed.** A file that was accepted by the real path was lost, and a check through the link said intact.

**Cause.** An acceptance was passed on only from the link to the real path.

**Fix.** It is passed on both ways, unless the link was last seen to lead elsewhere.

**Test.** `test_an_acceptance_by_the_real_path_holds_for_a_symbolic_link_with_its_own_baseline` in `tests/client/test_baselines.py`.

**Cost.** A removal that is accepted by the real path must be accepted through the link too.

**Failed attempts.** At first removals were passed on too. A second tester accepted one in the former folder, before the repointed link had been
checked, and so hid that file's loss on the new disk.
