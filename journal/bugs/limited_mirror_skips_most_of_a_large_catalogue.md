# A limited mirror at first skips most of a large catalogue that has just been published

**Found by.** An independent tester of the clients.

**How it showed.** It chose under half of 2,000 collections, despite ample room. The next review comes after four hours.

**Cause.** It counts each collection's own announcements, which go out over many minutes, and takes nothing that has no seeder.

**Fix.** Open. Left to try: asking again about such collections, ever more seldom, until the next review.

**Test.** `test_a_limited_mirror_takes_collections_that_only_the_catalogues_seeders_offer` in
`tests/client/test_large_catalogues.py`, an expected failure.

**Cost.** None.

**Failed attempts.** None was built.
