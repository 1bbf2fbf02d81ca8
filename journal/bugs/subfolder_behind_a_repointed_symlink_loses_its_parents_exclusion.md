# A subfolder on a new disk lacked its parent's exclusion

**Found by.** An independent tester of the operator's tools.

**How it showed.** It was shared before its parent had been, through the same symbolic link.

**Cause.** Only the request's own paths were looked up among the known aliases.

**Fix.** So are those above and inside them.

**Test.** `test_a_subfolder_that_is_shared_first_from_a_new_disk_has_its_parents_exclusion` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
