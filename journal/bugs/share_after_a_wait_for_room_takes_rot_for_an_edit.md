# After a share had waited for room, rot in its new files was taken for an edit

**Found by.** An independent tester of the clients.

**How it showed.** The home's disk filled while a folder was being shared again, and one of the new files later rotted.
`verify` repaired nothing, and after `verify --accept` it called the file intact.

**Cause.** The hash cache could not be written, and since [a reading is kept across the
wait](a_full_disk_refuses_a_first_start.md), nothing wrote it later. The cache was restored from the link's record only
if it was lost altogether, not if an older one was left.

**Fix.** Before a path is hashed or checked, the cache takes each entry of the latest link that fits its file's size and
date, unless the cached entry fits too. It does not matter why the cache fell behind.

In `removed_share_after_a_wait_for_room_forgets_its_hashes`, the share was removed before any check, and its link's record went with it.
So the cache is also completed as soon as a link has been committed, at the cost of reading the cache once more.

**Test.** `test_rot_is_no_edit_in_a_file_whose_hashes_could_not_be_cached` and
`test_a_removed_share_remembers_the_hashes_that_had_found_no_room`.

**Cost.** The link's record is decoded once more at each share or check. It has no inode numbers, so a restored entry's
file is hashed again at each share, as after a lost cache.
