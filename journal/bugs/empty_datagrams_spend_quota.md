# Empty datagrams used up a relay's monthly quota

**Found by.** The independent review of e2e0ed49.

**How it showed.** A stranger sent 22 MB of empty datagrams, headers included. The relay counted 576 MB, and rested for
26 days.

**Cause.** The traffic meter multiplied the number of datagrams by the size of a cell.

**Fix.** The sockets count the real size of each datagram, plus 48 bytes of headers, in both directions. A stranger can
still spend the quota byte for byte, because the provider counts those bytes too.

**Test.** `test_a_datagram_counts_as_its_real_size_in_both_directions` in `tests/runtime/test_traffic_meter.py`.

**Cost.** One `len` for each datagram.

**Failed attempts.** None.
