# One relay or one IPv6 subscriber filled a relay's link table

**How it showed.** In `sim_one_relay_fills_link_table` and `sim_one_ipv6_home_fills_link_table`, 3 Mbit/s held every
link with an idle circuit. No newcomer could connect, and the victim was delisted.

**Cause.** Listed relays had no limit on links or handshakes, each /64 had a limit of its own, and a link with a circuit
was never closed to make room.

**Fix.** Every source may hold 128 links, listed relays included. In a full table, a long-silent idle link goes first,
and then the least used link of the source that holds the most. The rations of handshakes, cookies and path challenges
had the same flaw, and now refuse their heaviest user first. An attacker with as many sources as the table has places,
4,704, can still fill it, and one user can hold all the links of a source that others share. Both are open.

**Test.** `test_in_a_full_link_table_the_largest_holder_gives_way_and_cannot_grow_back`,
`test_a_listed_relay_gets_no_more_links_than_anybody_else` and `test_one_source_cannot_use_up_the_answers_to_handshakes`
in `tests/link/test_sources.py`, which also has a strict expected failure for each open case.

**Cost.** In a full table, honest users who share an address can lose a link that carries circuits, if their address
holds the most.

**Failed attempts.** None.
