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

**Fix.** A home that has caught up keeps only its present name, which fixes the first scene. A home that cannot write the file no
longer takes a copy's epoch from it, and only a home that has had an epoch takes an earlier release's links for a backup's. That fixes the third.

Each copy now [has a record of its own](../restored-homes.md). A home's record notes the state in which it last saw its copies' records. A copy that has
not changed since was a trial, and pauses nothing in a restore of that home, which itself went on seeding (K76). If the home has neither started nor
changed since, a trial and a successor look the same, so the transfer is paused, and nothing is dropped.

**Test.** `test_a_trial_copy_neither_holds_the_real_home_nor_drops_a_transfer_from_a_later_restore`.
What is still open is shown by the strict expected failure `test_a_trial_copy_pauses_nothing_although_the_real_home_has_not_started_since`.

**Cost.** If an earlier release's backup is unpacked over such a sandboxed home, the copy's epoch no longer happens to hold it. It is
treated as if there had been no copy.

**Failed attempts.** Applying only the removals that were made under the restored home's own names makes the expected failure pass.
But `test_a_removal_in_a_successor_under_another_name_is_applied_to_a_later_restore` then fails, with all three files of a removed
catalogue served again.
