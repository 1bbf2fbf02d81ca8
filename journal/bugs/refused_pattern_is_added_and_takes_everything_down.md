# A pattern that "was not added" took the whole catalogue down

**Found by.** A tester of mirrors and takedowns.

**How it showed.** `catalogue publish --keep --exclude '*'` was refused as a mistake, but an empty edition had been signed.

**Cause.** The first step of a withdrawal, which reads no folder, committed every pattern that matched a file. Only the second
knew that a pattern which matches a whole folder is a mistake.

**Fix.** Both steps ask `matches_a_whole_path`, the first without following symbolic links. If a pattern is in force already, the
refusal no longer says that it was not added.

**Test.** `test_a_pattern_that_is_refused_as_a_mistake_changes_nothing` in `tests/client/test_restrictions.py`.

**Cost.** None.

**Failed attempts.** None.
