# Sharing an unchanged subfolder ends a waiting repair, or another home's permission to repair

**Found by.** An independent tester of an earlier fix, on real processes.

**How it showed.** A `verify` was waiting for a seeder to repair rot. A subfolder was shared again, under the same link, and `verify` then failed, and said to
run it again. In `another_homes_unchanged_share_disarms_a_schedule`, a second home shared an unchanged subfolder. The first home's schedule with `--repair`
then only reported a lost file, and neither command had said that it would. A service that runs that `share` does this at every start.

**Cause.** Two fixes caused this. A link draws a new mark [for the folders above it](schedule_undoes_an_edit_that_another_home_shared.md), and where paths
overlap it does so [even if it is only issued again](repair_undoes_a_removal_that_reissues_a_link.md).

**Fix.** [Only a person changes a person's files](../repair-plans.md).
A waiting repair stops only if a new link changes which versions of its own files are shared.

**Test.** `test_sharing_an_unchanged_subfolder_does_not_end_a_waiting_repair_of_rot` in `tests/archive/test_repair_plans.py`.
`test_a_plan_outlasts_a_restart_and_another_homes_share_of_an_unchanged_subfolder` in `tests/client/test_confirmed_repairs.py`.

**Cost.** None.

**Failed attempts.** A link that was issued again drew new marks only if an overlapping link had a higher serial number. The waiting repair then finished, and
the schedule survived a repeated share on real processes, though not the other home's first share. But a home cannot see another home's links, so a schedule
undid a redaction that gave another home's subfolder its last link again. That is worse, and the change was dropped.
`test_a_schedule_undoes_no_edit_that_gave_another_homes_subfolder_its_last_link_again` fails with it. Comparing the link with the listening home's record,
which would need the mark to carry the link, has not been tried.
