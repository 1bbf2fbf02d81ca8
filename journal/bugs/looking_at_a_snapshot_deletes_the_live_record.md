# Looking at a home that had been set aside took the record from its place

**Found by.** An independent tester of the changes to restores.

**How it showed.** After `home show` in an original that lay beside its working copy, or in the copy once that was renamed, the
original came back unnoticed, and served an excluded file.

**Cause.** Only the record of the home's present name was compared. The new renewal, which every command runs, then moved the
record to that name.

**Fix.** The record of the home's last name counts too, and so does any copy's if both have gone. A home that takes the name of a
copy with a record is held, whatever their numbers. Only a change or a daemon moves a record.

**Test.** `test_so_it_is_although_one_of_the_two_was_used_under_another_name` in `tests/library/test_rollback.py`.

**Cost.** A confirmed copy that is renamed to take its original's place is confirmed once more.

**Failed attempts.** None.
