# An update stopped at a late relay's first page

**Found by.** An independent tester of the fixes to the ring.

**How it showed.** Beside sleeping mirrors and two stale replicas, 5 of 12 updates succeeded with the old edition.

**Cause.** A first page has only the three oldest pointers, but counted as that replica's answer.

**Fix.** A replica counts once it has been read to its end.

**Test.** `test_a_replicas_first_page_is_not_its_whole_answer` in `tests/client/test_restarted_ring.py`.

**Cost.** None.

**Failed attempts.** None.
