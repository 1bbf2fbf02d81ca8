# Running users went on through a banned relay

**Found by.** A tester of networks with the real periods.

**How it showed.** Users' circuits ran through a relay for ten minutes after a list without it had been signed.

**Cause.** Users fetched the list late, and then applied it only to new circuits. A seeder's introduction circuits can last for days.

**Fix.** A new list closes every circuit through a relay that it lacks, and the link to such a guard. Nobody is blamed for those circuits. The list does not say why a relay
has gone, so this applies to all.

**Test.** `test_a_ban_ends_the_circuits_that_running_users_have_through_the_relay`, for each hop of a reader and of a seeder.

**Cost.** Circuits through a relay that works, but that the directories cannot reach, are now rebuilt when it is delisted.
