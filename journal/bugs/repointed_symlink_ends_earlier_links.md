# Earlier links ended when a symbolic link led to a new disk

**Found by.** An independent tester of the operator's tools.

**How it showed.** They were silently no longer served, although their files remained.

**Cause.** An earlier fix let only the baseline follow.

**Fix.** If the collection has moved, its whole record follows, except `--hidden`.

**Test.** `test_earlier_links_follow_a_symbolic_link_to_a_new_disk` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
