# One IPv6 subscriber locked a relay's users out, for minutes after it stopped

**Found by.** The independent review of e2e0ed49.

**How it showed.** A stranger asked for one circuit from each of 8,000 /64s of its /48. A reader who came meanwhile was
refused for five minutes after the flood.

**Cause.** Each /64 counted as a source, and a handshake was charged the inverse of its source's share of the allowance,
without limit.

**Fix.** An IPv6 source is a /48, everywhere. One handshake is charged at most five seconds, so a debt ends within
twelve, even after a flood from many /48s.

**Test.** `test_a_user_who_came_during_a_flood_from_many_addresses_is_served_soon_after_it` in
`tests/relay/test_circuit_table.py`, and `test_ipv6_addresses_are_counted_by_subscriber` in
`tests/link/test_sources.py`.

**Cost.** Subscribers whose provider puts them in one /48 share one source's limits at each relay, as users behind one
IPv4 address do.

**Failed attempts.** None.
