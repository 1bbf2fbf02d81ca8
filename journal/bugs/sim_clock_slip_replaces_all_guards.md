# A slip of the user's clock replaced all its guards

**Found by.** The independent review of e2e0ed49.

**How it showed.** A seeder's clock was a year ahead for one minute, three times, and eleven relays saw its address.

**Cause.** Guards' terms, relays' absences and the allowance of new draws were all measured by the wall clock.

**Fix.** They are measured by the date of the latest signed list, plus the time for which the node has held it. Because
the directories' clocks can slip too, a term ends only if the local clock agrees, unless that clock is earlier than the
whole term. A term that lies too far ahead is cut to the maximum.

The first version of that cut trusted any second list. Lists dated a year too early then cut every term, and all the
guards were replaced when the directories' clocks were corrected. A list says when an earlier one bore a later date, and
in that case a term is cut only if it is too far ahead by the local clock as well.

**Test.** The first three tests of `tests/directory/test_keeping_guards.py`, and
`test_a_restart_while_lists_are_dated_a_year_too_early_replaces_no_guard` there. One test in
`tests/directory/client/test_lanes.py` now gives its restarted seeder a list of the right date.

**Cost.** A clock that is up to 120 days slow lengthens terms by as much. The saved format is unchanged.

**Failed attempts.** Starting every term at the later of the two times let a clock that stayed a year ahead keep guards
for over a year. The local clock now counts for that only until a second list has arrived.
