# One relay or one IPv6 subscriber filled a relay's link table

**How it showed.** In `sim_one_relay_fills_link_table` and `sim_one_ipv6_home_fills_link_table`, 3 Mbit/s held every
link with an idle circuit. No newcomer could connect, and the victim was delisted.

**Cause.** Listed relays had no limit on links or handshakes, each /64 had a limit of its own, and a link with a circuit
was never closed to make room.

**Fix.** Every source may hold 128 links, listed relays included. In a full table, a long-silent idle link goes first,
then the least used link of the source that holds the most, and then the latest arrival of the IPv4 /16 or IPv6 /32 that
holds the most. In a full IPv6 source, the /56 or /64 that holds the most gives way. The rations of handshakes, cookies
and path challenges had the same flaw, and now refuse their heaviest user first.

Two cases are open: one link from each of 4,704 subnets, and a user who holds all the links of an IPv4 address that
others share. The relay then sees exactly what it would see if the links were honest users'. Any rule that lets the
newcomer in therefore also lets a stranger close honest users' links, and their circuits, by arriving. A neighbour in
the same /48 can also still use up that source's circuits and handshakes.

**Test.** `test_in_a_full_link_table_the_largest_holder_gives_way_and_cannot_grow_back`,
`test_a_newcomer_gets_a_link_although_each_is_held_by_another_source`,
`test_a_user_gets_a_link_although_a_neighbour_in_the_same_source_holds_them_all`,
`test_a_listed_relay_gets_no_more_links_than_anybody_else` and `test_one_source_cannot_use_up_the_answers_to_handshakes`
in `tests/link/test_sources.py`. `test_a_newcomer_gets_a_link_although_nothing_sets_the_holders_apart` is a strict
expected failure. So is `test_a_user_gets_a_circuit_although_a_neighbour_in_the_same_source_floods` in
`tests/relay/test_circuit_table.py`.

**Cost.** In a full table, honest users can lose a link that carries circuits, if their address or their subnet holds
the most. Whoever has filled a table can count the links of a subnet in which it has addresses.

**Failed attempts.** Comparing subnets only after every idle link let the flood close a newcomer's link before its first
circuit.

Making each /56 a source gives the neighbour its circuit, but lets the owner of a /48 count 256 times. In a minute's
flood at a 5 Mbit/s relay, that owner got 4,829 circuits instead of 380, and a user elsewhere got 19 of 120 instead of
all. Limits for households inside each source's limits on circuits and handshakes have not been tried.
