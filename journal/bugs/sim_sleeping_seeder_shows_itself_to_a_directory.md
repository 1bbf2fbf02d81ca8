# A seeder that had slept contacted a directory, although its guards answered

**How it showed.** Hidden seeders slept for two days, and then showed their addresses to the directories.

**Cause.** A user whose list seemed more than a day old asked the directories as well as its guards.

**Fix.** A user asks the directories only if it has no list, no guards, or no answer from any guard. The age of its list
does not matter.

**Test.** `test_a_user_who_wakes_after_two_days_asks_only_its_guards` in `tests/directory/test_keeping_guards.py`.

**Cost.** Guards that all collude can keep a user on an old list. They already see all of its circuits.

**Failed attempts.** None.
