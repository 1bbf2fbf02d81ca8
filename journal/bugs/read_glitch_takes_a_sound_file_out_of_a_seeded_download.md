# Brief read errors took a sound file out of a seeded download, and it never came back

**Found by.** An independent tester of the core.

**How it showed.** For 1.5 s, reads of a file that `get --seed` was serving failed with EIO. The file was moved to `.lanternfish/replaced` as
changed, and all its pieces were forgotten. It was the last copy, so neither this download nor its reader ever finished.

**Cause.** Failed reads are counted for each file, on the assumption that attempts are seconds apart, but peers' requests used them all up at
once. Whatever could not be read was then replaced with zeros, and nothing ever looked at the file that had been set aside.

**Fix.** Reads for peers are counted separately, so errors must last for two retries, about six seconds, before a file counts as damaged. While
pieces are then missing, the download tries the file that it set aside every 15 s, and also after a restart. Once all of it can be read and
matches its root, its pieces are stored again.

**Open.** A longer outage still cannot be told from bad sectors. The file is then reported as changed, and is out of its folder until the errors end, and the
copy in `replaced` stays. An unfinished download [follows the same rule](read_errors_at_a_resume_discard_all_progress.md). Leaving the file in
its place until its replacement has arrived was not attempted.

**Test.** `test_failed_reads_for_peers_do_not_use_up_the_attempts_of_a_recheck`,
`test_files_that_were_set_aside_while_unreadable_supply_their_pieces_again` and `test_a_last_copy_that_was_unreadable_for_a_while_comes_back_by_itself`.
One case of `test_a_sound_file_stays_in_its_folder_while_it_is_unreadable` is the strict expected failure.

**Cost.** A damaged file that has not been repaired within 15 s is read once more, and again at each restart until it has been. A bad sector in it
is read every 15 s for that time.
