# Rot in a mirror's earlier edition was never repaired

**Found by.** An independent tester of the operator's tools.

**How it showed.** Each check waited out its patience, although the current edition had the same file.

**Cause.** A repair asked only for the copy's own link, which nobody served.

**Fix.** It also asks for the links of the mirror's other copies of that name.

**Test.** `test_a_mirrors_earlier_edition_is_repaired_from_the_current_link` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
