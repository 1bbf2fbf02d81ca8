# The exclusion of an inner or outer folder did not follow a symbolic link

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** `share --all-new-files` gave the file out from the new disk.

**Cause.** Only the named folder's own patterns were copied.

**Fix.** It gets all the patterns that applied to it, as a moved collection does.

**Test.** `test_a_subfolders_exclusion_follows_a_symbolic_link_too` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
