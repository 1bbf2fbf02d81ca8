# One deleted file closes a mirrored collection to an offline gateway's visitors

**Found by.** An independent tester of the core.

**How it showed.** Visitors got 503 for files that were intact on the disk.

**Cause.** The player reads a running mirror's copy only while that is whole. Online, it fetches the pieces through the relays.

**Fix.** Open. Left to try: reading the verified pieces of the download that is repairing the copy.

**Test.** `test_a_mirrors_other_files_are_read_without_a_network_once_one_is_deleted` in `tests/daemon/test_player.py`, an expected
failure.

**Cost.** None.

**Failed attempts.** None was built.
