# A waiting repair undid an edit that had been accepted

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `waiting_repair_undoes_accepted_edit`, the owner accepted and shared an edit while `verify
--repair` waited for a seeder. The repair then put the old file back, and exited with 0.

**Cause.** Before its swap, a repair checked the file and the edition again, but not the baseline or the latest link.

**Fix.** A repair remembers the baseline and the latest link on which it was decided, and compares them under the
destination's lock just before the swap. `verify --accept` takes the same lock.

**Test.** In `tests/client/test_destinations.py`: `test_a_waiting_repair_does_not_undo_an_edit_that_was_kept_meanwhile`.

**Cost.** Accepting or sharing any change stops a waiting repair, even of another file. The next check repairs it from
what was already fetched.
