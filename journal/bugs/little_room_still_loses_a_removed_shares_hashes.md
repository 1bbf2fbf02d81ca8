# With room for a link but not for its hash cache, a removed share forgot its hashes

**Found by.** An independent tester of the fixes to checking.

**How it showed.** The home's disk filled during a share, and a little room was freed: 130 KiB for 500 MB of files. The link was issued, but
the cache was cut short. The share was later removed with no check in between, and a new file rotted. `verify` passed, and
`share --all-new-files` gave out the rot. This is what remains of [an earlier bug](share_after_a_wait_for_room_takes_rot_for_an_edit.md).

**Cause.** `write_checksummed_cache` ignores a failure, and nothing tries again before `remove` forgets the link and its hashes.

**Fix.** A removal keeps the stored hashes of the path's latest link, until the path gets another. The next check or share completes the
cache from them, as it does for a link that is still there. The removal itself writes no cache, and does not touch the collection's disk.

**Test.** `test_a_removed_share_remembers_the_hashes_whose_cache_was_cut_short`.

**Cost.** A path's record gains `removed_document`, which earlier releases ignore. A removed share keeps about as much room in the database as
its hash cache takes. Its files' names were already kept, in the record of what the path has given out.
