# After one failed `fsync`, `get` said `saved` although its manifest was not on the disk

**Found by.** A tester of disks.

**How it showed.** A disk failed for a moment below ext4. `get` waited, and succeeded. After a remount the manifest, `format` and `dates` were zeros.

**Cause.** Linux keeps the bytes of a failed write in its cache, marked as clean. The second attempt read them back, found nothing to write, and
synced nothing.

**Fix.** `store_record` in `store/disk.py` always syncs, and after a failure writes the bytes again from memory at once. So a record is on the disk,
or is dirty, or has an error waiting for the next sync, whichever process makes that. The manifest, the stamp, the dates, an update's marker, an
edition's pointer and a key's backup go through it. The reserve of a full disk now always writes. Pieces, journals and the list of saved files were
always written again.

**Test.** `tests/store/test_failed_writes.py`, with a model of the cache, and on ext4 over a thin loop device that fails after each number of blocks
in turn.

**Cost.** Opening a download syncs up to two more files, which are clean. Recovery may take one more attempt, of three seconds.

**Failed attempts.** We first dropped the file's cached pages after a failed sync, with `posix_fadvise`, so that every caller would read the truth. It
needed five lines. But on ext4 the block then gave EIO at every read until it was rewritten. SQLite, whose log we had dropped too, reported a disk
error for good, and the download never ended.

Always writing the record was rejected unbuilt. It would rewrite up to 16 MiB of sound manifest at each start, and stop a seeder on a full disk that
copies on write.
