# A mirror with `--disk` said `mirrored` of a new edition of which it held nothing

**Found by.** An independent tester of the clients.

**How it showed.** The publisher added a file to a collection, and published. A mirror with ample room at once said `mirrored`
with the new date. It had stopped serving the old link, and did not fetch the new one until its next choice, up to four hours later.

**Cause.** The mirror chose only once in each period, and its earlier choice counted for every later edition.

**Fix.** An edition with new links voids the choice. A minute later, the mirror asks the ring about those links alone, and chooses
again within its free space. That choice deletes nothing and earns no allowance for deleting, so a publisher cannot speed up the
turnover. A full mirror still waits for the next period, and its `mirrored` covers only what it has chosen.

An independent tester of that fix showed that a mirror with room for only one edition still said `mirrored`, with 0 of 1. A mirror now
withholds `mirrored` while it has chosen nothing, although a collection with too few seeders is within its limit. Its report says
that it is waiting for a seeder or for room.

**Test.** `test_a_mirror_with_a_disk_limit_fetches_a_revised_collection_before_it_says_mirrored` and
`test_a_mirror_with_room_for_one_edition_does_not_say_mirrored_with_nothing`.

**Cost.** One query for each new link, and `mirrored` comes at least a minute after a new edition. With a daemon, `catalogue mirror`
waits for as long as the mirror is empty in that way, which can be for several periods.
