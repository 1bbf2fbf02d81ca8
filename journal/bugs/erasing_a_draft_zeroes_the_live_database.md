# Erasing a leftover draft filled the live database with zeros

**Found by.** An independent tester of the fixes.

**How it showed.** A relay was killed just after it had created `relay.db`. At its next start it overwrote that file with zeros, and saved
nothing more for the rest of the run.

**Cause.** A draft gets its final name by a hard link, and a kill can leave both names. Since 200846d3, a relay overwrites leftover
drafts, because they may hold old onion keys.

**Fix.** A leftover that is the same file as the database only loses its name.

**Test.** `test_erasing_a_draft_that_is_another_name_of_the_database_leaves_the_database_whole` in `tests/runtime/test_reserve.py`.

**Cost.** None.

**Failed attempts.** None.
