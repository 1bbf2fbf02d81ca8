# A crash while a list was being written left the previous one

**How it showed.** It was found by reading the code, after [the longer gaps](restarted_nodes_held_an_older_list.md) were closed.

**Cause.** A node used a new list at once, and a worker thread saved it. Protocol code was not told when the write ended.

**Fix.** A new list replaces the one in use, for paths and in `status`, only when the driver reports that the write has
ended (`Host.after_saving`). A node does not count as caught up before that, so a restarted authority does not vote on an
opinion that stems from its old list. Signing and serving go by the newest verified list, and after a restart both wait
until the node has caught up. A first list is used at once, because there is none to go back to.

One case is open. If the disk refuses even an overwrite, or does not answer for 30 s, the list is used unsaved. Refusing
it would keep the node on the older list for as long as it runs, which is the very harm that saving prevents.

**Test.** `test_a_list_is_not_used_before_it_is_on_the_disk` and the tests after it in `tests/runtime/test_reserve.py`.
`test_a_list_that_a_hung_disk_never_took_survives_a_crash` is an expected failure.

**Cost.** Each list after the first comes into use one synced write later.
