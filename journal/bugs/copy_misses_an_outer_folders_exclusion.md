# A copy missed an exclusion that its original had from a folder above

**Found by.** An independent tester of the operator's tools.

**How it showed.** An unattended publication gave out the file.

**Cause.** Such an original did not count as excluding anything, so nobody looked for its copies.

**Fix.** It does.

**Test.** `test_a_copy_gets_the_exclusions_that_its_original_has_from_a_folder_above` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
