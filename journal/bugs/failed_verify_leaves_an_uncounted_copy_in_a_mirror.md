# A `verify` that gave up left an uncounted second copy in a mirror

**Found by.** An independent tester of the clients.

**How it showed.** A mirror with `--disk 5MB` used 7.8 MB, said that it used 82%, and would never delete its copy again.

**Cause.** A failed repair keeps its pieces in `.lanternfish/repair-ID`, for the next attempt. The mirror did not count that folder, left
it when it deleted the copy, and then took it for a person's download.

**Fix.** The mirror deletes the folder at its next choice, or with the copy, and takes it for nobody's download.

**Test.** `test_what_a_failed_repair_has_left_does_not_keep_a_mirror_over_its_disk`.

**Cost.** A later `verify` in a mirror fetches those pieces again. Beside an ordinary download, the folder
stays until a later `verify` repairs something there, or the user deletes it.

**Failed attempts.** Counting the folder against the limit [made the mirror delete sound
copies](mirror_deletes_sound_copies_to_keep_scratch.md).
