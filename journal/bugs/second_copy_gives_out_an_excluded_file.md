# The second copy of a collection got none of its exclusions

**Found by.** An independent tester of the operator's tools.

**How it showed.** An unattended publication gave out the file.

**Cause.** A copy was recognised by a file that only one collection had, and there was none once a copy was listed.

**Fix.** A file counts if up to 15 collections have it, and all of them exclude something.

**Test.** `test_a_second_copy_gets_the_exclusions_too` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
