# `bag` called accepted edits damage, and did not tell a script that a copy was partial

**Found by.** An independent tester of the commands, by reading.

**How it showed.** After an edit and `verify --accept`, `bag` said that the download was damaged, and advised `verify`, which
called it intact. For a partial copy, `bag --json` printed the same event as for a whole one.

**Cause.** `bag` checks against the link, as P57 promises, and took every difference for damage. Only a notice on standard error
mentioned the missing files.

**Fix.** The refusal names the files that differ from the link, and says what to do about damage and about edits. `bagged` has
`part`, as `saved` does.

**Test.** `test_a_bag_says_that_it_is_partial_and_does_not_call_accepted_edits_damage` in `tests/cli/test_alone.py`.

**Cost.** None.

**Failed attempts.** None.
