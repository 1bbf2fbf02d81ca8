# An update waited for as long as the page played the saved copy

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** The update waited at the stage `disk`, and blamed another command.

**Cause.** The player kept the earlier edition's lock until 20 s after its last read.

**Fix.** It releases the lock once the store is open, as a download that seeds does. Every read is verified.

**Test.** `test_playing_the_saved_edition_does_not_hold_up_its_update` in `tests/client/test_guessed_updates.py`.

**Cost.** A recording of the earlier edition stops when that is replaced.

**Failed attempts.** None.
