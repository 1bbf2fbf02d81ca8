# A test of a crowd's gaps passed only on its own seed

**Found by.** The project's slow tests.

**How it showed.** The 99th percentile was 251 ms beside circuits in trouble, and 248 without, where it may not be higher.

**Cause.** Any change of the random numbers moves that difference. On seeds 1 to 12, it was -3, -29, -23, -9, -50, 13, -3, 1, 0,
-9, -29 and -10 ms at f5ea8307, and 3, -43, -23, -9, -51, 13, -1, 1, 0, -9, -29 and -19 afterwards. The commit that moved it was
not traced.

**Fix.** The twelve seeds' gaps are pooled. Beside circuits in trouble, their 99th percentile must be within the published 250 ms. It is 247.7, so
4 ms more fail the test, as they failed its earlier forms. Their 98th percentile (218 ms against 224) and the mean of their worst hundredth (304 against 339)
may not be higher than without the trouble. The two 99th percentiles are no longer compared: they are now 247.7 and 246.6, a tie that chance decides.

**Test.** `test_a_crowd_in_trouble_lengthens_no_bystanders_gaps` in `tests/promises/test_simulated.py`.

**Cost.** The test takes twelve times as long.

**Failed attempts.** Asking that the comparison hold on nine of the twelve seeds. Unrelated changes moved the count between 4 and 10, while the mean beside
circuits in trouble stayed at 247 ms. The figure without trouble moved between 247 and 261, because it lies between the gaps of one lost cell and of two.
