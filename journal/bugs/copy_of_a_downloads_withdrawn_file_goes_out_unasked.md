# One's own copy of a download's withdrawn file went out unasked

**Found by.** An independent tester of the operator's tools.

**How it showed.** `share --exclude names.csv` of a seeded download gave out `names - Copy.csv`.

**Cause.** An earlier fix spared any content that the request kept under another name.

**Fix.** Only another of the download's own names spares it.

**Test.** `test_ones_own_copy_of_a_downloads_withdrawn_file_is_asked_about` in `tests/library/test_gate.py`.

**Cost.** None.

**Failed attempts.** None.
