# `prune` said that no copy was old, while it passed over some

**Found by.** A tester of mirrors.

**How it showed.** After a mirror's computer was installed afresh, an operator who looked for a withdrawn file was told that there
was none.

**Cause.** Copies that this home may not delete were left out, and an empty list was worded as none.

**Fix.** `prune` returns them as `passed_over`, and the command and the page name each with its reason.

**Test.** `test_pruning_names_the_old_copies_that_it_may_not_delete` in `tests/client/test_tidy_mirrors.py`.

**Cost.** None.

**Failed attempts.** None.
