# A crash while a list is being written leaves the previous one

**How it showed.** It was found by reading the code, after [the longer gaps](restarted_nodes_held_an_older_list.md) were closed.

**Cause.** A node uses a new list at once, and a worker thread saves it. Protocol code is not told when the write ends.

**Fix.** Open. A node that crashes during the write restarts with the previous list, and asks for a newer one at once.

**Test.** `test_a_list_is_not_used_before_it_is_on_the_disk`, an expected failure.

**Cost.** None.

**Failed attempts.** None was built. Waiting for the write would put the disk between a newcomer and its first circuit, and
a disk that refuses every write would freeze the node on an old list.
