# An excluded file went out once a merge had put it in its namesake's place

**Found by.** An independent tester of the operator's tools.

**How it showed.** Both collections had an `index.csv`, and the publication was unattended.

**Cause.** A collection's own files were spared from another's exclusions by their names.

**Fix.** They are spared only if they are unchanged, or the other collection is intact and has no excluded file of that name and
size.

**Test.** `test_an_excluded_file_that_replaces_its_namesake_in_a_merge_stays_excluded` and
`test_a_subfolders_excluded_file_that_replaces_a_namesake_stays_excluded` in `tests/client/test_moved_collections.py`.

**Cost.** A file that is edited just as part of another collection is moved in may be excluded too.

**Failed attempts.** Looking for the namesake at the same path missed one from a subfolder, as a second tester showed.
