# Ending one edition stopped the seeders of every other

**Found by.** A tester of the fixes to takedowns.

**How it showed.** The first of three editions was given to `--end-edition`. A reader who seeded the second was told that it had
been taken down, and stopped.

**Cause.** An entry had only a count of takedowns, which stops every link that it does not list.

**Fix.** An older edition that is ended by name leaves a short hash of its link in the entry's `ended`, and does not change the
count.

**Test.** `test_ending_one_edition_stops_only_the_seeders_of_that_one` in `tests/client/test_finishing_takedowns.py`.

**Cost.** The catalogue's format gains a field. An entry keeps 32 such hashes, and one more counts as a takedown of all earlier
links.

**Failed attempts.** None.
