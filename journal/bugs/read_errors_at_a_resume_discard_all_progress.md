# Brief read errors made a resumed download throw away every verified piece of a file

**Found by.** An independent tester of the core.

**How it showed.** A `get` was killed at 30 of 60 MB, the seeder left, and `get` was run again. For 15 s, reads of the draft failed with EIO.
`verified_bytes` fell to 0 and stayed there, although the draft was intact.

**Cause.** After three failed attempts at one piece, the audit dropped every other piece of that file at its first error. Their proofs were
deleted from the ledger, so nothing could verify them again.

**Fix.** The rule is that for [a saved file](read_glitch_takes_a_sound_file_out_of_a_seeded_download.md). A piece of a draft that cannot be read
counts as missing, so a bad sector stalls nothing, but the ledger keeps it and its proof. While it is missing, it is tried again every 15 s and at
each restart, and is taken back if it verifies. Only a piece that has been read and found wrong, or whose file has gone, leaves the ledger.

**Open.** Errors that last for more than about six seconds cannot be told from bad sectors. `verified_bytes` therefore still falls until they end, and
the download asks any seeder for those pieces meanwhile. Reporting such pieces as verified until they are read and found wrong was not attempted.

**Test.** `test_pieces_of_drafts_that_were_unreadable_for_a_while_are_taken_back`, and the three tests after it. One case of
`test_verified_bytes_do_not_fall_while_a_sound_draft_is_unreadable` is the strict expected failure.

**Cost.** A download that has taken pieces back is audited in full once more before it is saved.
A damaged piece is read once more before it is dropped. Each bad sector delays the return of the other pieces by 15 s. A stopped
download's figure includes the pieces that could not be read, until its next audit.

**Failed attempts.** In 103107f0, each retry also repeated the final audit, so a download that waited for one bad sector read its whole collection again and again
(`waiting_download_rereads_everything_for_ever`, found by a tester of that fix). It now does so only once it has gained a piece
(`test_a_download_that_waits_for_a_bad_sector_does_not_keep_reading_the_rest`).
