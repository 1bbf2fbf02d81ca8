# Root's interrupted repair refused a service's shares for good

**Found by.** An independent tester of the fixes to homes and checks.

**How it showed.** The service exited at every start, with "a repair that is waiting would undo your changes".

**Cause.** [A note that cannot be deleted](another_homes_repair_undoes_an_accepted_edit.md) now refuses a share, and nothing
showed whether its repair lived.

**Fix.** A repair locks its note. One that is not locked refuses nothing.

**Test.** `test_the_note_of_a_repair_that_has_died_stops_nobody` in `tests/archive/test_consent.py`.

**Cost.** On Windows, or on a disk without locks, such a note must still be deleted by hand.

**Failed attempts.** None.
