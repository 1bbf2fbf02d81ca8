# An update misses an edition that only the reserves hold

**Found by.** An independent tester of the fixes to the ring.

**How it showed.** Three replicas were cut off during a publication, and then the publisher was. With every relay back, 3 of 16
updates succeeded with the old edition.

**Cause.** A publisher counts the reserves among the two relays that must have its pointer, but a reader asks only replicas.

**Fix.** Open. It ends once the publisher or a mirror announces again. Left to try: a reader that also asks the first reserves.

**Test.** `test_an_edition_that_only_the_reserves_hold_is_not_passed_over` in `tests/client/test_restarted_ring.py`, an expected
failure.

**Cost.** None.

**Failed attempts.** None was built.
