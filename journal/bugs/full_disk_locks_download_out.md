# A full disk locked a download out of its ledger

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `full_disk_locks_download_out`, a download said "database is locked" after room had been made.
Reading the code also suggested that a seeder could not read its proofs if a full disk had stopped the last checkpoint,
and a test confirmed it.

**Cause.** A connection that failed while creating its table was not closed. A resting seeder reads the database without
locking, and so cannot see its write-ahead log.

**Fix.** The connection is closed on any error. If the log outlasts the closing of the ledger, the proofs are kept in
memory.

**Test.** In `tests/store/test_place.py`: `test_a_ledger_that_could_not_be_opened_does_not_lock_the_next_attempt_out`,
`test_proofs_are_served_although_the_last_checkpoint_failed`.

**Cost.** In that rare case, up to about 50 MB of memory for 20 GB.
