# A copy with an emptied file, or on a hung disk, counted as whole

**Found by.** An independent tester of the fixes to counts.

**How it showed.** After a file of a seeding download or a mirror had been cut to nothing, both homes said that the
collection was not at risk.

**Cause.** Their checks asked only whether each file exists.

**Fix.** They compare its size too.

Open: a copy whose disk hangs still counts, since the check that would end its claim is the job that hangs.

**Test.** `test_a_copy_with_an_emptied_file_counts_in_neither_home` in `tests/client/test_counting_copies.py`.
`test_a_share_whose_disk_hangs_is_no_copy` is the expected failure.

**Cost.** None.

**Failed attempts.** None was built. A timer on each check would make a large archive announce everything twice whenever one
long read held up its disk's checks.
