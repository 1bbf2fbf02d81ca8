# Permanent disk errors were waited out for ever

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `exfat_name_waits_for_ever`, `get` said to make room for a name that exFAT cannot store. In
`whole_disk_is_never_repaired`, a collection at the top of its disk could be neither repaired nor downloaded. If
`DIR/NAME` was a symbolic link, `verify` called every file missing, and an update left added files behind.

**Cause.** Every error was retried. Working files were always put beside the collection, which may be another disk, and
a walk did not follow the collection's own name.

**Fix.** Only a short list of errors is waited out. Any other ends the download with its cause at the third time in a
row, since the first may be an unplugged disk. `verify` follows the name, and repairs on the collection's own disk. A
download into a mount point, and an update of a mount point or a link, are refused at once, as
`tests/store/test_place.py` checks.

**Test.** In `tests/client/test_destinations.py`: `test_an_error_that_cannot_pass_ends_a_download_with_its_cause`,
`test_a_download_on_another_disk_is_checked_and_repaired`.

**Cost.** None.

## A file that shares a piece with a refused name

**How it showed.** On exFAT, `get --only notes.txt` failed because `Who was he?.txt` was in the same piece.

**Cause.** A piece is stored as drafts of all its files, each under its own name.

**Fix.** If the disk refuses a name while a piece is written, that piece's unselected files are stored under their numbers,
in the staging folder's `nameless` folder. They are audited and seeded from there, and get their names once they are selected.

**Test.** In `tests/store/test_place.py`: `test_a_file_is_saved_although_the_disk_refuses_the_name_of_another_in_its_piece`,
`test_a_file_with_a_refused_name_is_seeded_and_gets_its_name_once_it_can`.

**Cost.** A new kind of working file. An earlier release takes such a piece for damaged, and fails on it as it did before.
