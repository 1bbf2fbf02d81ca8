# Running users went on through a banned relay

**Found by.** A tester of networks with the real periods.

**How it showed.** Users' circuits ran through a relay for ten minutes after a list without it had been signed.

**Cause.** Users fetched the list late, and then applied it only to new circuits. A seeder's introduction circuits can last for days.

**Fix.** A new list closes every circuit through a relay that it lacks, and the link to such a guard. Nobody is blamed for those circuits. The list does not say why a relay
has gone, so this applies to all, unless over a third of the relays have gone together. Their circuits are then left for an hour.

**Test.** `test_a_ban_ends_the_circuits_that_running_users_have_through_the_relay`, for each hop of a reader and of a seeder, and
`test_a_list_that_has_lost_most_relays_stops_no_download_that_still_works`.

**Cost.** Circuits through a relay that works, but that the directories cannot reach, are now rebuilt when it is delisted. A ban that coincides with the loss of a third of the relays
reaches old circuits up to an hour late.

**Failed attempts.** At first there was no exception. In a tester's `directories_routing_fault_stops_every_working_download`, two directories lost their route to seven relays of eight. Users then closed
working circuits that nothing could replace, and stood still for ten minutes.
