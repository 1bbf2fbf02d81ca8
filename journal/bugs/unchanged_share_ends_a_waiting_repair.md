# Sharing an unchanged subfolder ends a waiting repair, or another home's permission to repair

**Found by.** An independent tester of an earlier fix, on real processes.

**How it showed.** A `verify` was waiting for a seeder to repair rot. A subfolder was shared again, under the same link, and `verify` then failed, and said to
run it again. In `another_homes_unchanged_share_disarms_a_schedule`, a second home shared an unchanged subfolder. The first home's schedule with `--repair`
then only reported a lost file, and neither command had said that it would. A service that runs that `share` does this at every start.

**Cause.** Two fixes caused this. A link draws a new mark [for the folders above it](schedule_undoes_an_edit_that_another_home_shared.md), and where paths
overlap it does so [even if it is only issued again](repair_undoes_a_removal_that_reissues_a_link.md).

**Fix.** Open. Both fixes stay, because without them a repair undoes a redaction or a removal. The damage is still reported, and repeating the `verify`
command repairs it. A link that is issued again could leave the marks alone unless an overlapping link has a higher serial number.

**Test.** `test_another_homes_share_of_an_unchanged_subfolder_leaves_a_schedule_its_permission` and one case of
`test_sharing_an_unchanged_subfolder_again_does_not_end_a_waiting_repair_of_rot` are strict expected failures.

**Cost.** None.

**Failed attempts.** Not attempted, for lack of time.
