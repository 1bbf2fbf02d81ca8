# Readers whose guards were one family could not find some collections

**Found by.** An independent tester of the network's core.

**How it showed.** One volunteer ran all 12 download-side relays of 18, as one family. Readers were told that nobody was seeding 6 or 7
of a public seeder's 24 collections, for the rest of the day.

**Cause.** All four replicas of those topics were in the family, so no path led to them from a reader's guard. The seeder could reach
them, and so announced at no reserve relay.

**Fix.** If all the replicas share a family or a subnet, the next relay on the ring that does not is a fifth replica, for seeders and
readers alike.

**Test.** `test_a_reader_whose_guards_are_one_family_finds_collections_whose_replicas_are_in_it_too`.

**Cost.** One more announcement for such a topic, on which those readers depend alone. The search for that relay ends after 32. Readers
of earlier releases find it if it is one of the four reserves. No format changed.

**Failed attempts.** None.

**A gap in that fix.** Such a reader's counts of seeders stayed unknown. They now ask the fifth replica if no path leads to the others. The same
test covers that.

**Introduction points.** A hidden seeder's three introduction points could all be in that family too, and such a reader then never reached it.
A seeder now draws again if a new point is related to all its others (`test_a_reader_whose_guards_are_one_family_reaches_every_hidden_seeder`).
If a new list makes all three related, the seeder replaces one, at the cost of a new announcement
(`test_a_hidden_seeder_replaces_one_point_when_all_three_declare_the_family_of_a_readers_guards`).
