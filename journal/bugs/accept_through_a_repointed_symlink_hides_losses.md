# An acceptance through a repointed symbolic link hid the losses of the folder to which it led

**Found by.** An independent tester of moves and checks.

**How it showed.** That folder had its own baseline, and had lost a file. The acceptance never named the file, and the folder was then
called intact.

**Cause.** The link's whole baseline was copied over the folder's.

**Fix.** Only the changes that the acceptance has named are passed on, with the new files.

**Test.** `test_accepting_through_a_repointed_symbolic_link_hides_no_loss_that_it_did_not_name` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
