# A slow command replaced the saved list with an abandoned one

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** It was found by reading, and then shown by a test. After a whole network was restored from backups, one
command of a home had followed [the new sequence of lists](users_stay_on_an_abandoned_list.md). A slower one then saved the
abandoned list over it, and the next command started from that.

**Cause.** Saving had an order of its own, which kept another command's list only if its counter was higher.

**Fix.** Choosing a list and saving it use one order, `Consensus.is_newer_for_user`. It is consulted only about a list that
another process has saved, in the reserve files as in the database, because a relay goes by the counter alone.

**Test.** The last two tests in `tests/directory/test_abandoned_lists.py`.

**Cost.** None.
