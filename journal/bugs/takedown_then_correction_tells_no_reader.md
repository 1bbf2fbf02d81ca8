# A reader who saw a takedown never heard of the correction

**Found by.** A tester of the round.

**How it showed.** In `takedown_then_correction_tells_no_reader`, `newer_link` stayed null.

**Cause.** A subscription forgot the name of an entry that had gone.

**Fix.** It keeps a hash of the entry's names.

**Test.** `test_a_reader_who_saw_a_takedown_is_told_of_the_correction` in `tests/client/test_newer_editions.py`.

**Cost.** Subscriptions gain an optional field.

**Failed attempts.** None.
