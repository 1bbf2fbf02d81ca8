# A day of the month was taken for the end of a range of years

**Found by.** An independent tester of the clients.

**How it showed.** "1 March 1905 - 31 March 1905" was found under the 1930s.

**Cause.** The pattern for ranges such as 1939-45 did not look at what followed.

**Fix.** It matches only after the last full year.

**Test.** `test_filters_ignore_accents_and_know_short_ranges_of_years` in `tests/archive/test_descriptions.py`.

**Cost.** None.

**Failed attempts.** None.
