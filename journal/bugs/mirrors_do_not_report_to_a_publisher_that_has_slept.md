# Mirrors did not report to a publisher that had slept

**Found by.** A tester of the operator's tools.

**How it showed.** After a sleep of twelve minutes, the publisher was told for six more that no mirror held anything.

**Cause.** A mirror doubles its pause until the next summons, and a publisher signed one only at its start.

**Fix.** The publisher summons again when a named mirror that had reported falls silent, or is silent when somebody asks.

**Test.** `test_a_publisher_that_has_slept_soon_hears_from_its_mirror` in `tests/client/test_switching_off.py`.

**Cost.** At most two more notices an hour on the catalogue's ring relays. A publisher that names no mirror still waits for
strangers' pauses to end.

**Failed attempts.** None.
