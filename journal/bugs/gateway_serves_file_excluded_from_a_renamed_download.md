# A gateway served a file that was excluded from a renamed download

**Found by.** An independent tester of the gate.

**How it showed.** The exclusion had no effect on visitors.

**Cause.** A copy was recognised only under its collection's name.

**Fix.** If a download's folder has gone, its neighbours are tried, and an excluded file counts if it has the recorded content. A
copy that is moved away from its record is still not recognised.

**Test.** The case `renamed download` of `test_a_file_that_is_excluded_from_any_copy_is_not_offered` in
`tests/daemon/test_reading_room.py`.

**Cost.** None.

**Failed attempts.** None.
