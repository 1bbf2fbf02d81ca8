# Brief read errors took a sound file out of a seeded download, and it never came back

**Found by.** An independent tester of the core.

**How it showed.** For 1.5 s, reads of a file that `get --seed` was serving failed with EIO. The file was moved to `.lanternfish/replaced` as
changed, and all its pieces were forgotten. It was the last copy, so neither this download nor its reader ever finished.

**Cause.** Failed reads are counted for each file, on the assumption that attempts are seconds apart, but peers' requests used them all up at
once. Whatever could not be read was then replaced with zeros, and nothing ever looked at the file that had been set aside.

**Fix.** [A read error is no verdict](../read-errors.md). The file stays in its folder until it can be read again, or until a copy with the missing
parts from a seeder has matched its root. Reads for peers are counted separately.

**Test.** `test_a_sound_file_stays_in_its_folder_while_it_is_unreadable` and `test_unreadable_saved_files_stay_until_their_replacements_are_verified`.

**Cost.** A bad sector is read every 15 s until a seeder has replaced it.

**Failed attempts.** Moving the file aside after six seconds, and searching it for its pieces later, still called a sound file changed.
