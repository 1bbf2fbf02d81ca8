# After a restore, an unrelated folder took a withdrawn collection's lasting link

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** It was at the same path, and nobody was asked.

**Cause.** A match by path was doubted only if the files were known to differ.

**Fix.** A match with a collection whose files the home has never read is a question.

**Test.** `test_a_restored_home_gives_no_later_collections_lasting_link_to_another` in `tests/client/test_scope_of_requests.py`.

**Cost.** None.

**Failed attempts.** None.
