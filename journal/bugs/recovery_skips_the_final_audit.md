# A download that a set-aside file completed skipped the final audit

**Found by.** An independent tester of an earlier fix.

**How it showed.** A download waited for a file that it had set aside as unreadable. Other files rotted meanwhile. When the first could be read again,
`get` said `saved`, although those were wrong.

**Cause.** The final audit was made only if a piece had been fetched, and recovered pieces did not count.

**Fix.** They count.

**Test.** `test_a_download_that_a_set_aside_file_completes_is_audited_again`.

**Cost.** The collection is read once more after a recovery.

**Failed attempts.** None.
