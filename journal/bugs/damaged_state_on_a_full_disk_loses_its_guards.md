# A damaged database on a full disk lost its intact guards and keys at the second start

**Found by.** A developer, from reading the code while fixing another bug.

**How it showed.** One row of `user.db` was damaged, and the disk was full. The first start read the other rows. The next start, with
the disk still full, found nothing, so a user would have chosen new guards, and a relay new onion keys. A crash during the first
start did the same on any disk.

**Cause.** The damaged file was set aside before its intact entries had been written to a new one.

**Fix.** The damaged file stays in place until a new database with those entries is complete, and is then replaced in one step. Until
there is room for that, every start reads the damaged file, and every save tries the repair first. The repair reads the file
again, in case another command has repaired it or written to it. The damaged file gets its second name first. Two renames,
which were used where names cannot be exchanged, left a moment without any database.

**Test.** In `tests/runtime/test_reserve.py`: `test_a_damaged_databases_intact_entries_survive_restarts_on_a_full_disk`,
`test_a_crash_during_the_repair_of_a_database_loses_no_intact_entry`, `test_nor_does_one_on_a_disk_that_cannot_exchange_names` and
`test_a_late_repair_keeps_the_intact_entries_and_the_damaged_file`.

**Cost.** Nothing new is saved in the database until the disk has room for all its intact entries. No format changed.

**Failed attempts.** None.
