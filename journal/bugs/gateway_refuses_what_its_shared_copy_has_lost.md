# A gateway refused a collection once its operator's shared copy had gone

**Found by.** An independent tester of the clients.

**How it showed.** Visitors got 503 for good, although the publisher was online.

**Cause.** A share was the only source of its link.

**Fix.** A visitor's piece is then taken from a mirror, a download or the network. A hidden share is still never looked up.

**Test.** `test_a_shared_copy_that_has_gone_keeps_no_visitor_from_the_collection` in `tests/daemon/test_reading_room.py`.

**Cost.** None.

**Failed attempts.** None.
