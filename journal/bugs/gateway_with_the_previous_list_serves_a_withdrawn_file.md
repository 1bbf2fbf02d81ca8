# Users with the previous relay list missed takedowns, and were not found

This also covers `seeder_with_the_previous_list_says_sharing_and_is_not_found`.

**Found by.** A tester of networks with the real periods.

**How it showed.** One list had 8 relays and the next 40. A gateway with the first went on serving files for a quarter of an hour after a publisher with the second
had been told `published`. Seeders with the first list said `sharing`, while newcomers were told that nobody was seeding.

**Cause.** A user asked for a newer list only every 15 to 30 minutes. Each side counted its quorum on its own ring, so the two need not have had a relay in common.
The same went for a publisher with the previous list, and for a restarted mirror that asked the ring before its guards had answered.

**Fix.** Each page and receipt says where the relay stands by its own recent lists, and only a relay that belongs to all those rings counts. Busy users also have
each list within seconds. [The design](../changeover.md) has the proof and the options.

**Test.** `tests/rendezvous/test_changeover.py`, the first three tests of `tests/directory/test_new_lists.py`, and the storms of `tests/promises/test_changing_lists.py`.

**Cost.** The protocol changed: a request names its day, and an answer has 11 more bytes. If a list replaces four or more of a catalogue's eight ring relays,
publications and new lookups of its edition wait for up to 75 s. Downloads of a collection's own link do not wait. A busy user sends one more cell every 15 s.

**Failed attempts.** The first rule for small rings caused `small_network_stalls_catalogues_after_any_relay_leaves`, `publisher_that_shuns_one_relay_of_a_small_network_never_publishes` and
`publication_waits_for_good_when_relays_and_publisher_differ_on_a_small_ring`, which a tester of the fix found. `test_a_small_ring_that_loses_one_relay_holds_nobody_up` has the three scenes.
The same tester's `gateway_kept_on_an_old_list_never_gives_up_its_quorum` showed that nothing yet asked a lookup whether its quorum still stood.
