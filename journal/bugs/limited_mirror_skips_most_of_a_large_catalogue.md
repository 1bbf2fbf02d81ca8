# A limited mirror at first skips most of a large catalogue that has just been published

**Found by.** An independent tester of the clients.

**How it showed.** It chose under half of 2,000 collections, despite ample room. The next review comes after four hours.

**Cause.** It counts each collection's own announcements, which go out over many minutes, and takes nothing that has no seeder.

**Fix.** After a start or a new edition, it asks again about the collections that would fit but had no seeder, after pauses that
begin at a minute and double. If any now has one, it fills its free space. These counts do not enter the averages of demand.

Open: it still takes no collection before that one's own announcement, although the catalogue's seeders would serve it.

**Test.** `test_a_limited_mirror_takes_collections_that_are_announced_after_its_choice` in `tests/client/test_large_catalogues.py`.
`test_a_limited_mirror_takes_collections_that_only_the_catalogues_seeders_offer` is an expected failure.

**Cost.** Up to seven more counts of the unseeded collections in the first period, and none a few periods later.

**Failed attempts.** Counting the catalogue's seeders for each collection was rejected unbuilt. They may be partial mirrors, so with
the publisher away it would reserve its space for collections that nobody has.
