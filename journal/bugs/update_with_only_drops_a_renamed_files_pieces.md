# An update with `--only` dropped the pieces of a file that it had left out

**Found by.** The independent review of a58953ad, by reading. It was then reproduced on the store.

**How it showed.** Eight of a file's eleven pieces had arrived. The new edition renamed the file, and `--update --only` of another file
deleted all eight. The same happened without a renaming, if the new edition had one piece of the file.

**Cause.** `is_still_useful` matched files by path alone, and took a file of which one piece was stored for a whole one.

**Fix.** A draft stays while it has begun any file, by path or by content, of which the new edition lacks a piece. Those are the two ways in
which pieces are reused.

**Test.** `test_a_draft_is_kept_for_a_file_that_was_renamed_and_not_chosen` and the test after it, in
`tests/store/test_unfinished_editions.py`.

**Cost.** Such a draft takes room until the file is fetched.

**Failed attempts.** None.
