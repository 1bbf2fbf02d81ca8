# A gateway showed its home's hidden catalogue as that was signed

**Found by.** The independent review of a58953ad.

**How it showed.** Searches that were under way when the first edition was committed returned its title, link and collections.

**Cause.** The catalogue to leave out was worked out when the request arrived, and the search read the database later.

**Fix.** A search covers only the catalogues that [the gate](../one-gate.md) allows, and is repeated if those have changed by the
time it ends.

**Test.** `test_a_search_heeds_what_changes_while_it_runs` in `tests/daemon/test_reading_room.py`.

**Cost.** None.

**Failed attempts.** None.
