# One bad bit in the log of checks crashed commands

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `flipped_log_bit_breaks_list`, `list` ended in a traceback. In
`flipped_log_bit_stops_periodic_verify`, so did `verify --every`, at every start.

**Cause.** Readers of the log checked only that three fields were text.

**Fix.** A line is skipped unless every field that readers use has its type, and a date that cannot be read makes the
next check due now.

**Test.** In `tests/client/test_destinations.py`: `test_a_damaged_line_of_the_log_is_not_shown`,
`test_a_check_is_due_now_if_the_last_one_has_an_impossible_date`.

**Cost.** None.

## A gap in that fix

**How it showed.** If the damaged line had reported rot, `list` showed the pass before it, and called the folder intact.
So did a pass that was dated in the future, in another log.

**Cause.** Skipping a line trusts that it said nothing important. Damage that kept a line well-formed went unnoticed.

**Fix.** Each line has a checksum. A damaged line cancels all earlier passes, since it may have been about any path. Logs
are merged with future dates first.

**Test.** `test_a_damaged_line_of_the_log_does_not_bring_back_an_earlier_pass` and
`test_a_pass_dated_in_the_future_does_not_hide_damage_in_another_log`.

**Cost.** Lines have one more field, `crc`. After a damaged or torn line, a daemon repeats its scheduled checks early, once.
