# While the index was rebuilt, the daemon seemed not to answer

**Found by.** The project's own tests and measurements.

**How it showed.** On a busy machine, two of the tests in `tests/cli/test_many_catalogues.py` failed with "The daemon does
not answer". The page's library stays blank until the same call returns.

**Cause.** `catalogues` and `search` waited for the whole index, which takes 2.7 to 4.6 processor-seconds for each
catalogue that is as costly as the limits allow. Other calls were answered within half a second meanwhile. A mirror also
parsed an edition's 110,000 links on the event loop, which took 1.6 processor-seconds, and up to 11 s on that machine.

**Fix.** `catalogues` waits ten seconds at most. It then gives the earlier figures, with `indexing` and `updating` true.
Links are parsed without `base64`, in a fifth of the time. The old and new parsers agreed on 150,000 altered links.

A caller still took a search that waited over 30 s for a daemon that does not answer. `DaemonClient.call` now waits for any
method for as long as the daemon answers `network`, which it asks once a second. The page never had such a limit.

A new edition had all the catalogues indexed again. Now only that edition is indexed, and searches skip the words of the one that it
replaced. The index is rebuilt once half of it is unused, if the disk is full, and after an unsubscription. With four catalogues of
25,000 costly collections, a search after a small new catalogue took 0.7 processor-seconds instead of 12.7, and after a new edition
of one of the four, 3.5 instead of 12.2.

**Still open.** A search waits for a new edition to be indexed, for a rebuild, and for the whole index after a start. No fix can
remove the first wait, because an answer without that edition would be a wrong one.

**Test.** In `tests/daemon/test_indexing.py`, `test_the_catalogues_are_listed_while_a_slow_index_is_built`.
`test_a_search_does_not_wait_for_unchanged_catalogues_to_be_indexed_again` and the two tests after it cover
new editions. `test_a_search_after_a_start_does_not_wait_for_the_catalogues_to_be_indexed_again` is an expected failure. The false report
is covered by `test_a_search_that_waits_for_the_index_is_not_taken_for_a_dead_daemon` and
`test_a_slow_call_is_waited_for_only_while_the_daemon_answers_others`. They replace an expected failure that asked the daemon to
answer or refuse within 30 s, which would have made a failure of slow local work.

**Cost.** The API has one more field. If a disk hangs under a query such as `list`, while the daemon answers others, the
command waits until it is interrupted. Between rebuilds the index may have twice the rows, and the replaced editions' words still count
towards how rare a word is, which can change the order of the results.

**Failed attempts.** We kept the index's file across restarts, and used it again if it passed SQLite's integrity check. A start then
indexed nothing. But the file has no checksums: after 40 of 100 flips of one bit in it, a search gave a wrong answer and no error. A
catalogue's text also stayed in the home after an unsubscription while the daemon was stopped. A wait is better than either.
