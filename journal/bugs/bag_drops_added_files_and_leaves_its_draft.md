# `bag` left out added files in silence, and a killed `bag` left its copy for good

**Found by.** An independent tester of the operator's tools.

**How it showed.** A transcript that had been added to a download was not in its bag. After SIGTERM, `.lanternfish-bag-*` stayed.

**Cause.** Only the copy was searched for other files, and its folder had a random name.

**Fix.** A bag has exactly the link's files, and the command names all others. The temporary folder is named after the bag, and
locked, so a repetition clears it.

**Test.** `tests/archive/test_bag_command.py`.

**Cost.** `bagged` gains the field `left_out`.

**Failed attempts.** None.
