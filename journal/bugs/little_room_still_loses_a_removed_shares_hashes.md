# With room for a link but not for its hash cache, a removed share forgets its hashes

**Found by.** An independent tester of the fixes to checking.

**How it showed.** The home's disk filled during a share, and a little room was freed: 130 KiB for 500 MB of files. The link was issued, but
the cache was cut short. The share was later removed with no check in between, and a new file rotted. `verify` passed, and
`share --all-new-files` gave out the rot. This is what remains of [an earlier bug](share_after_a_wait_for_room_takes_rot_for_an_edit.md).

**Cause.** `write_checksummed_cache` ignores a failure, and nothing tries again before `remove` forgets the link and its hashes.

**Fix.** Open. No fix has been attempted. A removal could complete the cache from the link's record, but it must neither wait for the
collection's disk nor spend the reserve that lets it work on a full disk. A `verify` with room to spare, before the removal, completes the cache.

**Test.** `test_a_removed_share_remembers_the_hashes_whose_cache_was_cut_short` is a strict expected failure.
