# Four faults of readers without UDP, and of their relays

**Found by.** The independent review of a58953ad, as a lead.

**How it showed.** A proxy's interim answer was taken for a refusal. Ranges in `no_proxy` were ignored. An idle daemon reported
TCP long after UDP had returned. A resting relay did not count the connections that it turned away.

**Cause.** Only one answer was read, and Python's library knows no ranges. An idle node has nobody to probe. Only admitted
connections were measured.

**Fix.** Interim answers are skipped, and ranges are matched. The `transport` of an idle daemon that last used TCP is null.
Every connection is counted.

**Test.** Three in `tests/runtime/test_streams.py`. `test_an_idle_reader_does_not_claim_that_udp_is_still_blocked` in
`tests/directory/test_tcp_fallback.py`.

**Cost.** None.

**Failed attempts.** None.
