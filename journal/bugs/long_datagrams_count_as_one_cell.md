# A datagram that is longer than a cell counts as one cell

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A datagram of 9,000 bytes adds 1,281 to the month's traffic. Only a stranger sends such datagrams.

**Cause.** The sockets read one byte more than a cell, and the rest is discarded unseen.

**Fix.** Every datagram counts as its true size. The C module asks the kernel for that size, and the portable code reads
into one buffer that holds the largest datagram. A stranger gains nothing by it: each byte that is counted is a byte
that the stranger sent and that the provider counts, and nothing answers such a datagram.

**Test.** `test_a_datagram_that_is_longer_than_a_cell_counts_in_full` in `tests/runtime/test_traffic_meter.py`, and
`test_every_datagram_counts_as_its_true_size_and_no_more` in `tests/runtime/test_udp.py`, which covers both
implementations.

**Cost.** The portable code copies each datagram once more. A checkout uses it until `make` has rebuilt the C module.
The headers of a datagram's further fragments, at most 5% of it on an ordinary path, are invisible to a program and are
not counted.

**Failed attempts.** None.
