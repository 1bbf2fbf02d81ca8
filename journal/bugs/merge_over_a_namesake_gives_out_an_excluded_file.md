# An excluded file went out once a merge had put it in its namesake's place

**Found by.** An independent tester of the operator's tools.

**How it showed.** Both collections had an `index.csv`, and the publication was unattended.

**Cause.** A collection's own files were spared from another's exclusions by their names.

**Fix.** They are spared only if they are unchanged, or the other's namesake is still there with another size.

**Test.** `test_an_excluded_file_that_replaces_its_namesake_in_a_merge_stays_excluded` in
`tests/client/test_moved_collections.py`.

**Cost.** A file that is edited just as part of another collection arrives may be excluded too.

**Failed attempts.** None.
