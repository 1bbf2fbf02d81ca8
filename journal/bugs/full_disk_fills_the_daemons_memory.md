# Downloads to a full disk went on fetching into memory

**Found by.** An independent tester of the network's core.

**How it showed.** Four downloads of 200 MB waited for a disk of 20 MB, and took the daemon to 722 MiB within a minute. A daemon runs up to 32.

**Cause.** Only the limit of 640 pieces in memory, which is 160 MiB for each download, slowed a download to the pace of its disk.

**Fix.** A download starts no new piece while its disk is failing, or while 32 pieces wait for a commit. It finishes those that it has begun. The
pause does not count as a stall, so it starts no search for other peers and raises no flood alarm.

**Test.** `test_a_download_does_not_fetch_far_ahead_of_its_disk`.

**Cost.** A download now rides out a pause of its disk for 8 MiB instead of 160, and then has to regain its speed. The effect on fast lines was not
measured.

**Failed attempts.** None.
