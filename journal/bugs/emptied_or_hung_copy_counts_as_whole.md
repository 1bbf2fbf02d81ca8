# A copy with an emptied file, or on a hung disk, counted as whole

**Found by.** An independent tester of the fixes to counts.

**How it showed.** After a file of a seeding download or a mirror had been cut to nothing, both homes said that the
collection was not at risk.

**Cause.** Their checks asked only whether each file exists.

**Fix.** They compare its size too. A share, a download or a mirror also ends its claim to a whole copy while [the
watchdog](../hung-disks.md) says that the check of its files hangs.

**Test.** `test_a_copy_with_an_emptied_file_counts_in_neither_home` and the two tests after it, in
`tests/client/test_counting_copies.py`.

**Cost.** A disk that takes over 15 s to answer has its collections announced twice more.

**Failed attempts.** A timer on each check was rejected, since one long read would make a large archive announce everything twice.
