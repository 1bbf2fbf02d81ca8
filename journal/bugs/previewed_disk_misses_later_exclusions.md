# A preview of a new disk counted as the move

**Found by.** An independent tester of the operator's tools.

**How it showed.** The symbolic link was pointed back, and a file was excluded. After the real move, that file went out.

**Cause.** Any review copied the record, and only once.

**Fix.** A review only takes a move for made. It is stored with the request, in one transaction.

**Test.** `test_the_preview_of_a_new_disk_does_not_count_as_the_move` and
`test_a_preview_through_a_repointed_symbolic_link_stores_nothing` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** At first, each review copied the record again until a link had been issued. The same tester then showed that
a preview's copy could stop the new place's own share.
