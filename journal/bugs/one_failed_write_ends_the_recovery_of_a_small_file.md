# One failed write ended the recovery of a small file that had been set aside

**Found by.** An independent tester of an earlier fix.

**How it showed.** The last copy of a 200 kB file was set aside during read errors. One write to its draft then failed. The file stayed out of its
folder, and its reader waited, until a restart.

**Cause.** The search of a copy took every error for the copy's deletion.

**Fix.** Only a missing file ends the search. After any other error, it begins again in the next round.

**Test.** `test_a_small_file_that_was_set_aside_comes_back_after_its_draft_has_failed`.

**Cost.** While such errors last, a small copy is read again every 15 s.

**Failed attempts.** None.
