# A `get --update` that failed replaced the edition all the same

**Found by.** An independent tester of the clients.

**How it showed.** With a daemon, `get --update --only b.txt --only typo.txt` exited with 1. Seconds later, the daemon had
swapped the editions.

**Cause.** The command ended at the refusal of one pattern, while the task went on with the others.

**Fix.** One pattern that matches nothing voids all the patterns of a new download, and of any update. If several requests for an
ordinary download were merged before its list of files arrived, the others' files are still fetched, and the error says so.
At first the refused request still passed its `--update` and `--seed` on to the next request for that link. It no longer does.

**Test.** `test_a_request_with_one_mistyped_pattern_fetches_nothing` and
`test_a_later_request_does_not_carry_out_one_that_was_refused`.

**Cost.** None.
