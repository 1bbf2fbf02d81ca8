# A mirror exited on a full disk, or waited without saying so

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** With a new folder on a full ext4 disk, the command exited with status 1. With an existing one, `list` showed no wait.

**Cause.** The folder was made outside any wait for room. A download that could not begin was reported as `failed`, which no summary shows.

**Fix.** A full disk is a wait at the stage `disk`, which the mirror's summary shows. The first download makes the folder.

**Test.** `test_a_mirror_that_starts_on_a_full_disk_waits_and_says_so` in `tests/client/test_mirror_room.py`.

**Cost.** None.

**Failed attempts.** None.
