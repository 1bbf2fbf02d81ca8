# Excluding a download's drafts withdrew the identical final copies

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** The share was refused, and another stopped.

**Cause.** [An earlier fix](share_seeds_what_a_download_gave_out_and_excluded.md) withdrew the content although the request kept
it.

**Fix.** Content that the request keeps is not withdrawn.

**Test.** `test_excluding_a_downloads_drafts_leaves_the_identical_final_copies` in `tests/library/test_gate.py`.

**Cost.** None.

**Failed attempts.** None.
