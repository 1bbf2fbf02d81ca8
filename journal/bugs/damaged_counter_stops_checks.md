# A huge number in `fixity.order` stopped every check

**Found by.** A reader of the code that orders the logs of checks.

**How it showed.** With 4,300 nines in the home's counter, `verify` raised `ValueError` instead of logging its result. With
any number of 19 digits or more, a pass outranked later damage in another log, once the counter had been lost. A line of very
many `[` in a log raised `RecursionError` in whatever read it.

**Cause.** The counter was trusted whatever its length. Python refuses to print a number of over 4,300 digits, and the search
for a log's last number passes over those of more than 18.

**Fix.** One limit, `MAX_ORDER_DIGITS`, applies to both. A counter that is as long or longer is replaced, as a lost one is. At first,
18 nines were still accepted, although their successor has 19 digits. A line that is nested
too deeply counts as damaged.

**Test.** `test_a_damaged_counter_stops_no_check_and_hides_no_damage` and
`test_a_line_that_json_cannot_hold_is_only_a_damaged_line`.

**Cost.** None.
