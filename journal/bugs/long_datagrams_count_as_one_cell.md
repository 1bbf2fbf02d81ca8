# A datagram that is longer than a cell counts as one cell

**How it showed.** A datagram of 9,000 bytes adds 1,281 to the month's traffic. Only a stranger sends such datagrams.

**Cause.** The sockets read one byte more than a cell, and the rest is discarded unseen.

**Fix.** Open. Both the C module and the portable code would have to ask the system for the true length.

**Test.** `test_a_datagram_that_is_longer_than_a_cell_counts_in_full` in `tests/runtime/test_traffic_meter.py`, a strict
expected failure.

**Cost.** None.

**Failed attempts.** None.
