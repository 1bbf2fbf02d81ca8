# An edit that a person published with 0.2.0, and never checked, can be called damage after the upgrade

**Found by.** An independent tester of the fixes to homes and checks.

**How it showed.** The edit came with an `--exclude`, or went back to an earlier link. The first check after the upgrade failed.

**Cause.** An earlier release's link accepts only what differs from the link before it. An exclusion forgets that link, and a link
that was issued twice counts as checked already.

**Fix.** The [inventory](../inventory.md) takes the link's version, and checks call the file unconfirmed until it is accepted.

**Test.** `test_a_persons_edit_under_an_earlier_release_is_no_damage_although_it_came_with_an_exclusion` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None was built. Accepting every difference of such a link, as 0.2.0 did, would also
[accept a script's truncation](adding_a_file_accepts_a_scripts_truncation.md), which is worse.
