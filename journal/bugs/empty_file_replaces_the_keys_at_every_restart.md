# After its disk was once full, a relay replaced its onion keys at every restart

**Found by.** An independent tester of the fixes to saved state, on real processes.

**How it showed.** The disk was full at the first CREATE, and then had room again. The first restart rightly replaced the keys, but
so did each of the next three. Each replacement costs about a quarter of an hour of service.

**Cause.** An empty `relay.db-unsynced` [shows that CREATE cells were lost](full_disk_forgets_replays.md), and the file stayed empty until the
next CREATE.

**Fix.** Once the new keys have been committed, the relay writes a zero to the empty file. It does not if it has accepted a CREATE since
it started, because that one may have been lost too.

**Test.** `test_an_empty_file_of_creates_shows_a_loss_only_until_the_new_keys_are_saved`.

**Cost.** None. The zero reads as one more fingerprint. A crash between the two writes costs one more replacement.

**Failed attempts.** None.
