# A restarted mirror did not serve its copies while the publisher was offline

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** A saved collection whose name sorted after 45 unfetched ones was served 15 minutes after the restart.

**Cause.** Opening a saved copy took one of the three slots for downloads, in the catalogue's order, and each absent collection holds one
for a minute.

**Fix.** Saved copies come first, and have slots of their own.

**Test.** `test_a_restarted_mirror_serves_its_copies_before_it_waits_for_absent_ones` in `tests/client/test_mirror_room.py`.

**Cost.** After a start, six collections may use the disk at once.

**Failed attempts.** None.
