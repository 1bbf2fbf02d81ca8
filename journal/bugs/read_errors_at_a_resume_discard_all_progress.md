# Brief read errors made a resumed download throw away every verified piece of a file

**Found by.** An independent tester of the core.

**How it showed.** A `get` was killed at 30 of 60 MB, the seeder left, and `get` was run again. For 15 s, reads of the draft failed with EIO.
`verified_bytes` fell to 0 and stayed there, although the draft was intact.

**Cause.** After three failed attempts at one piece, the audit dropped every other piece of that file at its first error. Their proofs were
deleted from the ledger, so nothing could verify them again.

**Fix.** [A read error is no verdict](../read-errors.md). The piece stays in the ledger and in `verified_bytes`, while it is read again every 15 s and
asked of seeders.

**Test.** `test_verified_bytes_do_not_fall_while_a_sound_draft_is_unreadable` and `test_a_bad_sector_in_a_draft_is_named_and_then_fetched_again`.

**Cost.** A download whose pieces can be read again is audited in full once more before it is saved. Each bad sector delays the return of the other
pieces by 15 s.

**Failed attempts.** In 103107f0, each retry also repeated the final audit, so a download that waited for one bad sector read its whole collection again and again
(`waiting_download_rereads_everything_for_ever`, found by a tester of that fix). It now does so only once it has gained a piece
(`test_a_download_that_waits_for_a_bad_sector_does_not_keep_reading_the_rest`).
