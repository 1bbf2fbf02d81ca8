# A gateway served a file that was excluded from a mirror's copy

**Found by.** The independent review of a58953ad. An independent tester of the clients found
`gateway_serves_excluded_file_of_the_next_edition`, which has the same cause.

**How it showed.** The mirror stopped seeding the collection, and the gateway fetched the excluded file from the network for its
visitors. So it did for a copy that `get` had made without the daemon. While fixing this, the developer found that a mirror also
seeded the file again as soon as the collection had a new edition.

**Cause.** Exclusions name paths, and only the daemon's downloads were asked for theirs. A mirror keeps each edition in another
folder.

**Fix.** An exclusion records the files of downloads that it matches, by link and content. [The gate](../one-gate.md) withholds
every fetched collection that has one of them, and a visitor's search leaves it out.

**Test.** `test_a_file_that_is_excluded_from_any_copy_is_not_offered` in `tests/daemon/test_reading_room.py`.
`test_a_file_that_is_excluded_from_a_mirrors_copy_stays_excluded_in_the_next_edition` in `tests/library/test_gate.py`.

**Cost.** A path's record gains an optional field, which keeps those links for as long as the exclusion lasts. A review of a path
with exclusions reads the records of the downloads beside and above it.

**Failed attempts.** None.
