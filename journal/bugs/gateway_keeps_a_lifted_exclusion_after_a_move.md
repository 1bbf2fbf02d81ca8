# A gateway hid a moved collection whose exclusion had been lifted

**Found by.** An independent tester of the clients.

**How it showed.** Readers got the collection, and visitors a 404.

**Cause.** The gate applied the patterns of every path that had ever issued the link.

**Fix.** A listed link is judged by the path from which it is listed, and by the withdrawn content.

**Test.** `test_an_exclusion_that_is_lifted_after_a_move_is_lifted_for_visitors_too` in `tests/library/test_gate.py`.

**Cost.** None.

**Failed attempts.** None.
