# A restored home brought back an earlier `--disk`, and the mirror deleted most of its copies

**Found by.** An independent tester of the operator's tools.

**How it showed.** A mirror held two of six collections, and its home was backed up. The operator raised or lifted the limit, and all six were saved.
Within 30 s of a restore, the mirror had deleted up to four of them. Another seeder had proved to have each.

**Cause.** The limit was only in the home, and a mirror that is over its limit assumes that the operator has just lowered it.

**Fix.** Each request notes its limit in the mirror's folder, once, and tries again every 5 s while that fails.
A mirror that has noted its own limit, and then finds a larger one there, deletes nothing,
goes on seeding every copy, and says to run the command again. `list` also no longer repeats the holdings from before a limit was lifted.

If an earlier release raised the limit, it left no note. A restored home now [waits for its owner](../restored-homes.md), and shows the limit, which can be raised first.

**Test.** `test_a_restored_home_does_not_shrink_a_mirror_to_its_earlier_limit`. `test_a_mirror_shrinks_although_its_new_limit_cannot_be_recorded`
checks that a full disk does not block a lower limit, and `test_a_limit_that_could_not_be_recorded_at_first_is_recorded_later` covers an unplugged disk.
`test_a_limit_that_an_earlier_release_raised_is_shown_and_can_be_raised_again_first` covers the last case.

**Cost.** A mirror's folder has one more small file, and a transfer's record one more optional field. If two homes mirror one catalogue into one folder, the one
with the smaller limit replaces no copies after the other's request, until its own is repeated.

**Failed attempts.** The first fix tried only when the mirror started. Another tester raised the limit while the disk was unplugged, and a later restore deleted three or
four of six copies (`limit_raised_while_the_disk_is_away_is_never_noted`). It also made a mirror seed nothing while the note could not be read (`unreadable_limit_file_stops_a_whole_mirror`). Such a note now
counts as a larger limit (`test_a_mirror_whose_recorded_limit_is_unreadable_seeds_and_deletes_nothing`).
