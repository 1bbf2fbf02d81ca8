# A rotten file that was added to a download, and shared only through a subfolder, is reported but not fetched

**Found by.** A developer, while fixing [rot in a shared edit](rot_in_an_edit_shared_through_a_subfolder_is_accepted.md).

**How it showed.** A file was added to a download, its subfolder was shared, and the file rotted. `verify` of the download reports it
as damaged, and `--accept` refuses it. It says to restore the file from a backup, although the subfolder's link may have seeders.

**Cause.** A repair is planned by the files of the checked path's record, which has no place for an added file.

**Fix.** Open. No fix has been attempted. `get` the subfolder's link into another folder, and copy the file back.

**Test.** `test_rot_in_an_added_file_that_a_subfolder_gave_out_is_repaired` is a strict expected failure.
