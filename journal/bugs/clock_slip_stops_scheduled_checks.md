# A clock that was briefly ahead ended scheduled checks

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `clock_slip_stops_scheduled_checks`, a daemon never checked again after its clock had been a year
ahead, and `list` called a rotten file intact.

**Cause.** A check dated in the future counted as having been made just now, each time that the schedule was computed.

**Fix.** After a check that is dated in the future, the next is due now, in the daemon and in `verify --every`.

**Test.** In `tests/client/test_destinations.py`: `test_scheduled_checks_go_on_after_the_clock_was_ahead`,
`test_a_check_is_due_now_if_the_last_one_has_an_impossible_date`.

**Cost.** Setting the clock back just after a check causes one more check.

**A bug in the fix.** With two logs and a clock that was behind, damage seemed to be dated in the future, and so ranked
below another log's earlier pass. Bad news now keeps its date, at the cost that damage which really is misdated outranks
another log's later pass (`test_a_clock_that_is_behind_does_not_hide_damage_behind_another_logs_earlier_pass`).
