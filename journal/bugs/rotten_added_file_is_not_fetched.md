# A rotten file that was added to a download, and shared only through a subfolder, was reported but not fetched

**Found by.** A developer, while fixing [rot in a shared edit](rot_in_an_edit_shared_through_a_subfolder_is_accepted.md).

**How it showed.** A file was added to a download, its subfolder was shared, and the file rotted. `verify` of the download reported it
as damaged, and `--accept` refused it. It said to restore the file from a backup, although the subfolder's link may have seeders.

**Cause.** A repair was planned by the files of the checked path's record, which has no place for an added file.

**Fix.** The plan also has each added file that an overlapping link shows to be corrupted, and fetches it from that link. The file still
does not become part of the record, so an edit or a removal of it is never undone.

That fix, ccfc3a6a, caused `rotten_added_file_stops_the_repair_of_others`, which an independent tester found. The link of the record itself
was asked for only if no other link had any file to repair. The added file now supplied such a link, so the other rotten files were never
requested. The record's link is now asked for last, whenever none of the path's own links has a file to repair.

**Test.** `test_rot_in_an_added_file_that_a_subfolder_gave_out_is_repaired` and
`test_a_rotten_added_file_does_not_keep_the_others_from_being_repaired`.

**Cost.** Such a check now waits for a seeder, as any repair does, instead of failing at once.

**Failed attempts.** Asking for the record's link whenever any file was in no other link made a check wait out its patience for an excluded file,
instead of advising a backup. `test_a_file_that_is_excluded_later_goes_on_being_checked` failed.
