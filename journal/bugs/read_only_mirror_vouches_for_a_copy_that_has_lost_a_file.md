# A mirror on a read-only disk vouched for a copy that had lost a file

**Found by.** A tester of the operator's tools.

**How it showed.** It said `mirrored`, the publisher was told that it could switch off, and no reader could finish.

**Cause.** `ReadOnlyCopy` believed the record, and looked at no file.

**Fix.** It looks for every file when it opens, and for up to 1,000 more each minute.

**Test.** `test_a_read_only_copy_that_lacks_a_file_is_not_counted` in `tests/client/test_mirror_status.py`.

**Cost.** Such a mirror no longer serves the rest of that collection.

**Failed attempts.** None.
