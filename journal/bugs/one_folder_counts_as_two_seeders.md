# A home counted one folder twice, or a copy that had lost a file

**Found by.** An independent tester of the clients.

**How it showed.** The last copy of a collection had `seeders: 2` and `at_risk: false`, when its folder was both a seeding
download and published. In `lost_copy_still_counts_as_a_seeder`, so had one whose publisher had lost a file, and said so.

**Cause.** The node counted its open seedings, which learn of a loss only when a reader asks for the file.

**Fix.** It counts distinct paths, and leaves out a share whose periodic check has found changed files.

**Test.** `tests/client/test_counting_copies.py`.

**Cost.** None.

**Failed attempts.** None.
