# An unrelated folder took a withdrawn collection's description, licence and lasting link

**Found by.** An independent tester of the clients.

**How it showed.** It was at the same path, and both had a `README.txt`.

**Cause.** One common name of a file counted as proof.

**Fix.** A folder that lacks most of a retired collection's files is asked about, unless it has exactly their names.

**Test.** `test_one_common_name_does_not_revive_a_collection_that_was_taken_down` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
