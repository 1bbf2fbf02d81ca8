# A mirror with `--disk` said `mirrored` of a new edition of which it held nothing

**Found by.** An independent tester of the clients.

**How it showed.** The publisher added a file to a collection, and published. A mirror with ample room at once said `mirrored`
with the new date. It had stopped serving the old link, and did not fetch the new one until its next choice, up to four hours later.

**Cause.** The mirror chose only once in each period, and its earlier choice counted for every later edition.

**Fix.** An edition with new links voids the choice. A minute later, the mirror asks the ring about those links alone, and chooses
again within its free space. That choice deletes nothing and earns no allowance for deleting, so a publisher cannot speed up the
turnover. A full mirror still waits for the next period, and its `mirrored` covers only what it has chosen.

**Test.** `test_a_mirror_with_a_disk_limit_fetches_a_revised_collection_before_it_says_mirrored`.

**Cost.** One query for each new link, and `mirrored` comes at least a minute after a new edition.
