# A download into a very long path waited for ever, and blamed the disk

**Found by.** An independent tester of an earlier fix, on real processes. It is in e2e0ed49 too.

**How it showed.** `get --to` a legal path of about 480 bytes, or `catalogue mirror --to` one of about 420, said to check the disk and its connection, and
kept trying. The disk was sound, and nothing was lost.

**Cause.** A download's ledger is a database in its destination. SQLite opens none whose path is longer than 504 bytes, and its error is taken for one of the
disk's.

**Fix.** If SQLite cannot open a ledger whose real path is longer than that, the error says that the folder's path is too long. The download fails after
three tries, and advises another folder. Such a path still cannot be used.

**Test.** `test_a_download_into_a_long_path_does_not_blame_the_disk` and `test_a_download_into_too_long_a_path_fails_and_says_why`.

**Cost.** None.

**Failed attempts.** We tried three short names for a ledger in a folder of 520 bytes: a symbolic link, `/proc/self/fd/N`, and a relative path. SQLite 3.40
resolves each to the real path first, and opened none. A ledger anywhere else would not move with its download.
