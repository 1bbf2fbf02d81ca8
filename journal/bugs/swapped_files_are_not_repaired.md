# Two files of a download that had changed places were no longer repaired

**Found by.** The project's slow tests.

**How it showed.** `verify` asked for consent, although each name had kept its size and date.

**Cause.** Any other inode had come to count as a sign of an edit.

**Fix.** Only an inode that none of the download's files had counts.

**Test.** `test_every_promise_is_tried_and_holds_in_everyday_use` in `tests/promises/test_everyday.py`, unchanged.

**Cost.** An edit that keeps a file's size and date [was missed](verify_undoes_a_batch_of_edits_that_kept_their_dates.md) if it reused
the inode of another of the download's files.

**Failed attempts.** None.
