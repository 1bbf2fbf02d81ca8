# A mirror that was named after its last report counted long after its death

**Found by.** A tester of the operator's tools.

**How it showed.** "You can switch off now" was said 200 s after the mirror had been killed.

**Cause.** The report kept a stranger's lifetime, which is 300 s or more.

**Fix.** A report counts for a named mirror only for a named mirror's time. Naming one summons it.

**Test.** `test_a_report_from_before_its_mirror_was_named_counts_no_longer` in `tests/client/test_switching_off.py`.

**Cost.** Each naming makes all mirrors report once.

**Failed attempts.** None.
