# Permanent disk errors were waited out for ever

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

**Cost.** A small file still cannot be saved on a disk that refuses the name of another file in the same piece, but the
command now says so.

**Open.** `test_a_file_is_saved_although_the_disk_refuses_the_name_of_another_in_its_piece` shows that limit.
