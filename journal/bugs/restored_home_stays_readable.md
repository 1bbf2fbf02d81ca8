# A home that was restored without its permissions stayed readable by every account

**Found by.** An independent tester of the promises.

**How it showed.** A home was unpacked from a zip file. Another account could then read its guards, its links and its
exclusions, including those that were made afterwards. Only `doctor` said so.

**Cause.** Files were made private only when they were created. Keys were the one exception.

**Fix.** If others can enter the home's folder, each process makes Lanternfish's own entries private before it first writes
there. The folder itself and any other files are left alone, since `--home` may name a folder that has other uses.

**Test.** `test_so_is_the_rest_of_a_restored_home_but_not_its_owners_other_files` in `tests/runtime/test_home.py`.

**Cost.** None.

**Failed attempts.** None.
