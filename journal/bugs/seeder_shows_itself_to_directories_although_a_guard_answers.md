# A hidden seeder asked the directories although one of its guards answered

This also covers `seeder_with_dead_middles_ignores_the_list_that_replaces_them`.

**Found by.** A tester of the core, in a record of real processes.

**How it showed.** After many relays had died, seeders sent to all three directories while a guard of theirs was up and answering. Others, whose middles had all gone, stayed unfindable for a
quarter of an hour after the list that replaced those.

**Cause.** A guard whose middle is dead is out of use, and only guards in use were asked for the list. Two silent rounds at the dead ones then led to the directories. And only a dead link
to a guard brought a round forward.

**Fix.** Before a round turns to a directory, it asks every guard that has an open link or only a failed lane, and gives those their own head start. The checks of
[the changeover](../changeover.md) bring the new list within seconds.

**Test.** `test_a_seeder_asks_no_directory_while_a_guard_with_a_dead_middle_answers` and `test_a_seeder_whose_middles_have_all_gone_fetches_the_list_that_replaces_them`.

**Cost.** A user whose guards are really all dead may reach a directory two seconds later. Only guards that already know the user are asked.
