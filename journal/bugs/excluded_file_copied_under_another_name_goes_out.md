# With `--all-new-files`, a renamed copy of a large excluded file went out

**Found by.** An independent tester of the last fixes.

**How it showed.** `cp voices/private/tape.wav strike/ana.wav` was published unasked.

**Cause.** To spare pages that agree in their blank parts, a file over 32 KiB needed the excluded one's name or date, besides its
samples.

**Fix.** Equal samples are enough for a question. Only a silent exclusion needs more.

**Test.** `test_a_large_copy_with_a_new_name_and_date_is_a_question` in `tests/client/test_excluded_files.py`. The test of blank
pages keeps its scene, and now expects a question about both pages.

**Cost.** A script stops at a file that has an excluded one's size and agrees with it in all eight samples.

**Failed attempts.** None.
