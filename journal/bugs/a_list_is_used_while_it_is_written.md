# A crash while a list was being written left the previous one

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** It was found by reading the code, after [the longer gaps](restarted_nodes_held_an_older_list.md) were closed.

**Cause.** A node used a new list at once, and a worker thread saved it. Protocol code was not told when the write ended.

**Fix.** A new list replaces the one in use, for paths and in `status`, only when the driver reports that the write has
succeeded (`Host.after_saving_consensus`). A node does not count as caught up before that, so a restarted authority does not vote on an
opinion that stems from its old list. Signing and serving go by the newest verified list, and after a restart both wait
until the node has caught up. A first list is used at once, because there is none to go back to.

There is no time limit. A restarted node cannot know what it used after its disk stopped taking writes, so the only way
to keep the promise is not to use it. A disk that holds no list at all holds none back. A node warns after 30 s. After
an hour a relay has itself delisted and an authority stops voting, because others would suffer from their old lists. Both
return by themselves when the disk does (`directory/client/unsaved_lists.py`).

Two gaps were closed later. Two commands that wrote the reserve files at once could choose the same file, so the slower erased a
list that the other was using. They now hold a lock from the comparison to the end of the write, and one that finds it
taken holds its list back until the next retry. And `doctor` compared the clock
with the list in use, so it blamed the clock for a list that the disk had held back. It now goes by the newest verified list.

**Test.** `test_a_list_is_not_used_before_it_is_on_the_disk` and the tests after it in `tests/runtime/test_reserve.py`, and
`tests/directory/test_stuck_disks.py`. An earlier test required the opposite, that a list be used unsaved after 30 s. Its
replacement requires the warning, and the newest list once the disk answers.

**Cost.** Each list after the first comes into use one synced write later. A node whose disk hangs, is read-only, or is a full
copy-on-write file system stays on its last saved list. A user's transfers then begin to fail as that list ages, until the
disk is repaired. An ordinary full disk has no such effect, because of the reserve files, unless it was already too
full for them when the home was made or upgraded.

**Failed attempts.** At first a list was used anyway if the disk refused it or did not answer for 30 s. Such a node
restarted with an earlier list.
