# A mirror with `--disk` deleted the copies of another home's unlimited mirror

**Found by.** An independent tester of [an earlier fix](disk_limit_added_later_frees_nothing.md), on real processes.

**How it showed.** Two homes mirrored one catalogue into one folder. The limited one deleted most of the other's copies, each time that they
had been fetched again.

**Cause.** A copy's mark names the catalogue, and not the home. That fix had stopped marking an unlimited mirror's copies as nobody's to
delete. Its author wrongly assumed that a second mirror always leaves a second mark.

**Fix.** An unlimited mirror leaves one marker that stands for its home. No other home's mirror of that catalogue deletes anything while it
is there, and `list` says so. The home removes its own marker when it is given a limit.

**Test.** `test_a_limited_mirror_leaves_the_copies_of_another_homes_unlimited_one` in `tests/client/test_mirror_room.py`.

**Cost.** The marker outlasts a mirror that has been removed, until the operator deletes it. Earlier releases do not know it.

**Failed attempts.** None.
