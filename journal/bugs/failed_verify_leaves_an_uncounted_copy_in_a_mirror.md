# A `verify` that gave up left an uncounted second copy in a mirror

**Found by.** An independent tester of the clients.

**How it showed.** A mirror with `--disk 5MB` used 7.8 MB, said that it used 82%, and would never delete its copy again.

**Cause.** A failed repair keeps its pieces in `.lanternfish/repair-ID`, for the next attempt. The mirror did not count that folder, left
it when it deleted the copy, and then took it for a person's download.

**Fix.** The folder counts against the limit [like the damaged files](repair_takes_a_mirror_over_its_disk.md), is deleted with its copy,
and is nobody's download.

**Test.** `test_what_a_failed_repair_has_left_counts_against_a_mirror_and_goes_with_its_copy`.

**Cost.** A full mirror may give up a copy, and fetch it again, to be rid of such a folder. Beside an ordinary download, the folder
stays until a later `verify` repairs something there, or the user deletes it.
