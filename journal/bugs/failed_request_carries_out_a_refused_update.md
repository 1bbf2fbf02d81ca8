# A `get --update --only TYPO` that failed carried out an update that had been refused

**Found by.** An independent tester of the fixes to saved downloads.

**How it showed.** The command exited 1, but the whole folder was exchanged. The old edition was kept in `replaced`.

**Cause.** The new request inherited the selection of [the refused one](update_refused_for_permissions_goes_ahead.md).

**Fix.** A later request takes the place of a refused update, and inherits nothing from it.

**Test.** `test_a_request_that_fails_does_not_carry_out_an_update_that_was_refused`.

**Cost.** The later request must name again any files that it adds to those already saved.
