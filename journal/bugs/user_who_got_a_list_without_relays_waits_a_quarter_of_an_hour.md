# A user whose list was of no use did not ask for another

**Found by.** A tester of networks with the real periods.

**How it showed.** A `share` and a `get` that began under a network's first, empty list blamed "the 0 listed relays" for 15 minutes, although the relays were ready.
The same tester once saw a refused relay hand a seeder an old list of one relay.

**Cause.** Any list, however useless, set the next round 15 minutes away, and only a failed guard brought that forward. A refused relay is not probed, so nothing told it of newer
lists either, and it asked only every 45 minutes.

**Fix.** A user who wants a path and has no link to a guard holds a round every minute, from the time at which the next list can exist. An authority's answer to a knock
names its list, so a refused relay is at most five minutes behind. A user with several guards asks them all in turn.

**Test.** `test_a_user_whose_list_has_no_relays_fetches_the_next_and_spares_the_directories` and `test_a_refused_relay_keeps_its_list_fresh_for_those_who_still_ask_it`.

**Cost.** A user without any guard asks a directory about once a period, and once a minute while a list is overdue or its clock is far out. That is half as often as a
newcomer without a list does. RULING has eight more bytes.
