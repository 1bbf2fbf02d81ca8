# A download that paused for its own slow disk said that no seeder was sending

**Found by.** An independent tester of an earlier fix.

**How it showed.** Each sync of the reader's disk took 6 s. `get` said several times a minute that no seeder was sending the missing pieces, although it
had asked for none. After a full disk was freed, it also said once that data was arriving too slowly.

**Cause.** A download named its disk only after an error. Since it [stopped fetching far ahead](full_disk_fills_the_daemons_memory.md), it pauses sooner.

**Fix.** While a download waits for its disk alone, it says so, and that time does not count against the seeders in what it reports.

**Test.** `test_a_download_that_waits_for_a_slow_disk_does_not_blame_the_seeders`.

**Cost.** None.

**Failed attempts.** None.
