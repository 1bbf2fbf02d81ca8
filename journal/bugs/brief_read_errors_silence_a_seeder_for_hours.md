# A minute of read errors silenced a seeder for up to a day

**Found by.** An independent tester of the network's core.

**How it showed.** Every read of a share of 200 MB failed for 60 s, while its folder could still be listed. After the disk had recovered, a reader
got nothing for 180 s. The wait would have been 13 minutes, or 22 hours for 20 GB.

**Cause.** An I/O error counts as damage, as it must for a bad sector, so every piece was condemned. Each damaged piece delays the next round of
rechecks by a second.

**Fix.** Between rounds, one random damaged piece is reread every 30 s. If it verifies, a round begins at once.

**Test.** `test_a_disk_that_failed_every_read_for_a_while_is_served_from_again_within_a_minute`.

**Cost.** One more read every 30 s, for a collection with more than 30 damaged pieces.

**Failed attempts.** None.

## The files were called damaged meanwhile

**Cause.** A failed read and wrong bytes raised the same error.

**Fix.** The error says which it was. The notice and the `damaged` event then speak of read errors, and advise checking the
disk.

**Test.** `test_a_file_that_gives_read_errors_is_not_called_damaged` in `tests/client/test_counting_copies.py`.
