# One bad bit in the log of checks crashed commands

**How it showed.** In `flipped_log_bit_breaks_list`, `list` ended in a traceback. In
`flipped_log_bit_stops_periodic_verify`, so did `verify --every`, at every start.

**Cause.** Readers of the log checked only that three fields were text.

**Fix.** A line is skipped unless every field that readers use has its type, and a date that cannot be read makes the
next check due now.

**Test.** In `tests/client/test_destinations.py`: `test_a_damaged_line_of_the_log_is_not_shown`,
`test_a_check_is_due_now_if_the_last_one_has_an_impossible_date`.

**Cost.** None.
