# After `remove --discard`, an intact saved file counted as damaged

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** `get --only` of the saved file said that a piece was damaged, fell to 0 bytes, and waited for a seeder.

**Cause.** Small files share pieces. The discard kept the saved file's piece in the ledger, but deleted the drafts of the other files in
that piece.

**Fix.** The files and the ledger are cut by one rule: a piece stays, whole, if a saved file that is still in the folder is part of it.

**Test.** `test_discarding_leaves_a_saved_small_file_verifiable` in `tests/store/test_unfinished_editions.py`.

**Cost.** Less than 256 KiB stays for each such piece, as after the `get --only` itself.

**Failed attempts.** None.
