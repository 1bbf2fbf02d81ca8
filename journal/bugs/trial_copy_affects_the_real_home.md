# A trial copy beside a home can remove or hold that home's transfers

**Found by.** An independent tester of the operator's tools.

**How it showed.** In each scene, a home and its copy lay in one folder. No file was lost or given out.

- `emptying_a_retired_home_empties_its_successor`: transfers that were removed in the retired home also went from its successor.
- `restore_under_another_name_revives_removals`, case `trial`: one that was removed only in a trial copy went from a later restore of the real home.
- `trial_copy_stops_an_upgraded_sandboxed_home`: once a copy had been started, the links that the real home had from an earlier
  release were held. That home's daemon could not write beside it.

**Cause.** Copies in one folder share [the file beside them](restore_revives_removed_catalogue.md). A home took the removals under all
its earlier names for its own. A restored home cannot tell a trial copy from its own successor. A copy of unknown age begins an
epoch in that file, after which an earlier release's links pass for a backup's.

**Fix.** A home that has caught up keeps only its present name, which fixes the first scene. The other two are open, and no fix
for them has been tried. Both err towards serving less, and say so. Try a backup out in another folder.

**Test.** `test_a_removal_in_a_retired_home_leaves_its_successor_alone`. The strict expected failures are
`test_a_removal_in_a_trial_copy_is_not_applied_to_a_later_restore` and `test_a_trial_copy_does_not_stop_an_upgraded_home_in_a_sandbox`.

**Cost.** None.
