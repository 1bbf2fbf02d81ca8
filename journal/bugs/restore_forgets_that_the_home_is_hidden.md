# A home that was restored from before its first share forgot that it was hidden

**Found by.** An independent tester of the operator's tools.

**How it showed.** A home was backed up, and then shared a folder as hidden. Once it had been restored, `share --public` was no longer refused.

**Cause.** [The home's kind](hidden_link_is_later_served_publicly.md) was recorded only in the home.

**Fix.** [The file beside the home](restored_home_serves_excluded_file_of_a_share.md) names the folders of the hidden homes that use it, and such a home stays hidden
if it has no kind yet.

Open: a home that has only mirrored or seeded downloads has no such file, and neither has one that is restored elsewhere. No fix is possible without a
trace outside the home, since the restore replaces everything else. A backup that is restored under a new name is taken for a separate home, and one that an earlier release
made before the first share has no key with which to read the file. No fix was attempted for those two, nor was leaving a file for every home that seeds.

**Test.** `test_a_home_that_is_restored_from_before_it_seeded_stays_hidden`, whose case `get` is the strict expected failure, and
`test_copies_of_an_unused_home_do_not_decide_each_others_kind`. The other open cases are strict expected failures of
`test_a_backup_from_before_the_first_hidden_share_refuses_a_public_one`.

**Cost.** The file has one more optional field.

**Failed attempts.** The first fix kept one flag. Copies of a home share the file, so another tester found that a hidden copy made an unused one refuse `--public`, and that a
public copy cleared the flag (`copy_of_an_unused_home_is_taken_for_hidden`).
