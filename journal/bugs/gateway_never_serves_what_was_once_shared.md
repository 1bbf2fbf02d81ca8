# A gateway never serves what its home once shared

**Found by.** The independent review of a58953ad.

**How it showed.** Visitors found the collection, but none of its files arrived.

**Cause.** The player waits for a local seed of any link that the home has issued.

**Fix.** A link is kept from the network only if the home may be its hidden publisher. One that it gave out publicly, or from
the folder of a download of that link, is fetched like any other. Still open: a stopped hidden share of a copy that came some
other way, such as on a disk. Nothing tells that from the original. Visitors now see the same wait for it as for any collection
that nobody seeds.

**Test.** `test_a_collection_that_the_home_once_passed_on_is_served` in `tests/daemon/test_reading_room.py`. The open case is an
expected failure in `tests/client/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** Two fixes of the open case were rejected unbuilt, as leaks. A lookup could identify a hidden publisher.
Reading the folder would let any followed catalogue, by listing the link, give out a share that its owner has paused.
