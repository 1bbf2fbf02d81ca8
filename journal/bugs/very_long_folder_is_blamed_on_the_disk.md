# A download into a very long path waits for ever, and blames the disk

**Found by.** An independent tester of an earlier fix, on real processes. It is in e2e0ed49 too.

**How it showed.** `get --to` a legal path of about 480 bytes, or `catalogue mirror --to` one of about 420, said to check the disk and its connection, and
kept trying. The disk was sound, and nothing was lost.

**Cause.** A download's ledger is a database in its destination. SQLite opens none whose path is longer than 504 bytes, and its error is taken for one of the
disk's.

**Fix.** Open. Use a shorter path.

**Test.** One case of `test_a_download_into_a_long_path_does_not_blame_the_disk` is the strict expected failure.

**Cost.** None.

**Failed attempts.** Not attempted, for lack of time.
