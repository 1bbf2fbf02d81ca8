# One relay or one IPv6 subscriber filled a relay's link table

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `sim_one_relay_fills_link_table` and `sim_one_ipv6_home_fills_link_table`, 3 Mbit/s held every
link with an idle circuit. No newcomer could connect, and the victim was delisted.

**Cause.** Listed relays had no limit on links or handshakes, each /64 had a limit of its own, and a link with a circuit
was never closed to make room.

**Fix.** Every source may hold 128 links, listed relays included. In a full table, a long-silent idle link goes first,
and then the least used link of the source that holds the most. If no source holds more than one, a source's first link
replaces the latest arrival of the IPv4 /16 or IPv6 /32 that holds the most. In a full IPv6 source, the /56 or /64 that
holds the most gives way. The rations of handshakes, cookies and path challenges had the same flaw, and now refuse their
heaviest user first.

One /56 also cannot spend its neighbours' handshakes or circuits. It has the limit on link handshakes to itself, and its
/48 has twice that. A /56 may exceed its /48's limits on circuits and their handshakes by as much as it has left to the
other /56s, so the heaviest is refused first. Households that hoard one after another get 1,024 circuits, 512, 256 and so on.
Beside two, three or eight flooding households, a neighbour got 101, 76 and 28 of 120 circuits. It got 2 when a /48 had
two sets of limits, of which the second served all but the /56 with the most recent handshakes.

Two cases remained: one link from each of 4,704 subnets, and a botnet that displaced the users of
the largest subnet. The relay sees there what it would see of honest users, so we had argued that a rule must either shut newcomers out or let a stranger displace users. That
assumed one rule for the whole table. Now the earlier half of the users keep their links whoever arrives, and subnets are compared only within the later half, which
also takes turns of about two minutes (`link/late_arrivals.py`). In the first scene of the failed attempts below, all 20 established users
stay, and a newcomer gets a link once the flood pauses. Tickets from earlier visits were not built. They would let a guard link a user's addresses to each other, and a link's age
protects the same users while they are connected.

Two cases are open. While a flood from thousands of subnets goes on, a newcomer competes with it by chance for the 20 turns that end in a second. Only a bid of work in
the link's handshake could favour it. And a dozen or more /56s of one /48, or one user at a shared IPv4 address, can use up that source's share.
Dividing a shared address's links in the same way was built, and let the neighbour in. But it also let a neighbour cut links that are in use, which
`test_one_address_gets_only_so_many_links_and_cannot_evict_those_in_use` forbids, and the hoarder could still take all the circuits.

**Test.** `test_in_a_full_link_table_the_largest_holder_gives_way_and_cannot_grow_back`,
`test_a_newcomer_gets_a_link_although_each_is_held_by_another_source`,
`test_a_user_gets_a_link_although_a_neighbour_in_the_same_source_holds_them_all`,
`test_a_listed_relay_gets_no_more_links_than_anybody_else` and `test_one_source_cannot_use_up_the_answers_to_handshakes`
in `tests/link/test_sources.py`, with `test_a_source_that_holds_links_cannot_take_the_only_link_of_a_user_in_a_large_subnet`
and `test_a_household_cannot_spend_the_handshakes_of_its_neighbours`. For circuits, see
`test_a_user_gets_a_circuit_although_a_neighbour_in_the_same_source_floods`,
`test_a_household_that_takes_its_sources_last_circuit_leaves_room_for_a_busy_neighbour` and
`test_a_user_gets_its_share_of_the_handshakes_although_several_households_in_its_source_flood` in `tests/relay/test_circuit_table.py`.
For the two halves, see `test_a_newcomer_gets_a_link_although_nothing_sets_the_holders_apart`,
`test_a_botnet_in_many_subnets_cannot_take_the_links_of_a_large_subnets_users` and `test_a_flood_displaces_no_earlier_user_and_leaves_each_late_arrival_its_turn`.
The first of those behind one IPv4 address, `test_newcomers_get_links_at_once_while_a_flood_from_new_subnets_goes_on` and
`test_a_user_gets_its_circuits_although_several_households_in_the_same_source_flood` are strict expected failures.

**Cost.** In a full table, honest users can lose a link that carries circuits, if their address or their subnet holds
the most, or if they are in the later half. Whoever has filled a table can count the links of a subnet in which it has addresses. The owner of a whole /48
can have twice the circuits and link handshakes of an IPv4 address. The households of a /48 share one source's rate of
circuit handshakes, and a relay keeps up to 2 MB of records about them.

**Failed attempts.** Comparing subnets only after every idle link let the flood close a newcomer's link before its first
circuit. Comparing them for every newcomer let a source with many links close the only link of a user in a large subnet,
which a stranger could make large. One protected link could also shield its subnet.

Three rules for a table in which nothing sets the holders apart were built and run. A table of 40 held 20 established
users, and for a minute a stranger opened four links a second, each from a new subnet. Nine newcomers arrived.

| the link that gives way | established users left | newcomers who kept a link for 5 s |
|---|---|---|
| none, which is the rule | 20 | 0 |
| the latest arrival | 20 | 0 |
| a random one | 0 | 6 |
| the one heard from longest ago | 0 | 8 |

Making each /56 a source gives the neighbour its circuit, but lets the owner of a /48 count 256 times. In a minute's
flood at a 5 Mbit/s relay, that owner got 4,829 circuits instead of 380, and a user elsewhere got 19 of 120 instead of
all.

Two rules that spare a large subnet were built and run, with a table of 40. In one scene, 20 users of one subnet were followed
by 60 bots, each in its own subnet. In the other, a hoarder in two subnets filled the table, and ten newcomers followed. Both
rules let a few subnets close a relay, which is far cheaper than the botnet.

| a subnet gives way | users who kept their links | newcomers who got one |
|---|---|---|
| if it holds the most, which is the rule | 1 | 10 |
| only if it holds over half of the table | 20 | 0 |
| only with a link that is under ten seconds old | 20 | 0 |
