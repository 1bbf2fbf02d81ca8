# An unreadable folder beside a mirror's copies stopped every repair

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** `verify` failed with "Permission denied" for `lost+found`.

**Cause.** [The search for other editions](mirrors_earlier_edition_is_never_repaired.md) looked into every folder, and let errors
through.

**Fix.** It looks only into folders that are named like copies, and skips those that it cannot read.

**Test.** `test_a_mirrors_earlier_edition_is_repaired_from_the_current_link` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
