# A test of a crowd's gaps passed only on its own seed

**Found by.** The project's slow tests.

**How it showed.** The 99th percentile was 251 ms beside circuits in trouble, and 248 without, where it may not be higher.

**Cause.** Any change of the random numbers moves that difference. On seeds 1 to 12, it was -3, -29, -23, -9, -50, 13, -3, 1, 0,
-9, -29 and -10 ms at f5ea8307, and 3, -43, -23, -9, -51, 13, -1, 1, 0, -9, -29 and -19 afterwards. The commit that moved it was
not traced.

**Fix.** The same comparison, with no slack, must hold on nine of those twelve seeds. On the earlier figures, both forms fail if
4 ms are added to every run.

**Test.** `test_a_crowd_in_trouble_lengthens_no_bystanders_gaps` in `tests/promises/test_simulated.py`.

**Cost.** The test takes twelve times as long.

**Failed attempts.** None.
