# A home that was restored from before its first share forgot that it was hidden

**Found by.** An independent tester of the operator's tools.

**How it showed.** A home was backed up, and then shared a folder as hidden. Once it had been restored, `share --public` was no longer refused.

**Cause.** [The home's kind](hidden_link_is_later_served_publicly.md) was recorded only in the home.

**Fix.** [The file beside the home](restored_home_serves_excluded_file_of_a_share.md) names the folders of the hidden homes that use it, and such a home stays hidden
if it has no kind yet.

A restored home now [seeds nothing until its owner confirms it](../restored-homes.md), and shows its kind. Every home that has seeded keeps a
record, from which a backup in the same folder learns that it is hidden.

**Test.** `test_a_home_that_is_restored_from_before_it_seeded_stays_hidden` and
`test_a_backup_from_before_the_first_hidden_share_does_not_seed_publicly_unasked`.

**Cost.** The file has one more optional field.

**Failed attempts.** The first fix kept one flag. Copies of a home share the file, so another tester found that a hidden copy made an unused one refuse `--public`, and that a
public copy cleared the flag (`copy_of_an_unused_home_is_taken_for_hidden`).
