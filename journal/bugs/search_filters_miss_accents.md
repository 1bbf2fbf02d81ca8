# Filters missed accents and short ranges of years

**Found by.** A tester of the round.

**How it showed.** In `search_filters_miss_accents`, a creator and the date 1939-45 were not found.

**Cause.** Filters folded only case, and only years of four digits counted.

**Fix.** They fold as the words of a search do, and a range may end in two digits.

**Test.** `test_filters_ignore_accents_and_know_short_ranges_of_years` in `tests/archive/test_descriptions.py`.

**Cost.** None.

**Failed attempts.** None.
