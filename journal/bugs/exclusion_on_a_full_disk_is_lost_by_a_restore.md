# A full disk left the stamp or the record behind its home

**Found by.** The independent review of a58953ad. Storm 52008 showed the second scene (K5, K63).

**How it showed.** A file was excluded with one inode free, and a backup that was then copied over the home served it unconfirmed.
In the storm, a home whose disk was full at its last change served none of its links after a restore.

**Cause.** Both needed new files. Without room the old stamp stayed valid, and the record was retired until the next change.

**Fix.** No change is committed without a new stamp, which is made by renaming spare files. The record has spare room, and is
overwritten in place if no new file fits. If even that fails, a seeding process tries again each second, and so does the next
command.

**Test.** The first three tests of `tests/library/test_rollback.py`, and `tests/library/test_restores_on_disks.py`.

**Cost.** The record takes twice its size and 16 kB. A disk that refuses even a rename refuses the change, as it does if SQLite's
journal finds no room.

**Failed attempts.** Overwriting a record of a fixed name was rejected on paper. Copying an old record over it would have kept its
inode, so that it vouched. The number in the name prevents that.
