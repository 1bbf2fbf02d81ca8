# `verify --accept` through a repointed symbolic link overwrote another folder's baseline

**Found by.** An independent tester of the operator's tools.

**How it showed.** That folder was untouched, but its check said that none of its files was there.

**Cause.** The baseline was stored under the link's name, and both folders pointed to it.

**Fix.** A baseline notes the real path at which it was last used, and leaves a copy there when that changes.

**Test.** `test_accepting_through_a_repointed_symbolic_link_leaves_the_other_folder_its_baseline` in
`tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** At first, that copy outlived later acceptances through the link, as a second tester showed. They now reach it
(`test_an_acceptance_through_a_symbolic_link_holds_for_a_folder_that_has_been_away`).
