# A process was not found by its name while other locks came and went

**Found by.** A test that failed once on a busy machine.

**How it showed.** `test_another_account_cannot_hide_a_process_by_taking_its_name` found no process.

**Cause.** By reading: Linux gives out its list of locks a page at a time, by position. A lock that is released meanwhile moves a
later one past the reader.

**Fix.** The list is read up to eight times, and only if the name is known to be taken.

**Test.** `test_a_process_is_found_although_one_reading_of_the_locks_skips_it` in `tests/system/test_named_processes.py`.

**Cost.** None in the usual case, where the first holder is the right one.

**Failed attempts.** None.
