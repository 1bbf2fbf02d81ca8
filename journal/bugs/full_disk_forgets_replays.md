# A relay whose disk was full forgot all but its last 512 CREATE cells at a restart

**Found by.** An independent tester of the relays.

**How it showed.** On real processes, a relay's disk filled, and the relay went on to admit 700 circuits. After an orderly
restart it accepted replays of 188 of them.

**Cause.** [The record of CREATE cells](replays_are_forgotten_at_a_restart.md) is kept in `relay.db`, and a database needs
new space for every write. Only the latest 512 were also kept in a file that is overwritten in place.

**Fix.** The pages that the database refuses go to two preallocated files, `relay.db-replays-reserve0` and `1`, as a
relay list does. At a start, the later version of each page counts. The files are made when a page is saved while 4.3 MB
are free. A disk that never had that much, or that refuses even writes in place, still loses the record at a restart. That case is
open.

**Test.** `test_creates_that_arrive_while_the_disk_is_full_are_remembered_after_restarts` in
`tests/runtime/test_reserve.py`. Its case without a reserve is a strict expected failure. See also
`test_the_reserve_for_creates_does_not_take_the_last_of_a_disk`.

**Cost.** A relay's home takes 2.2 MB more, in files that earlier releases ignore. While the disk is full, each save
writes up to 0.5 MB.

**Failed attempts.** At first the files were made whatever was free. A tester showed that they then filled a disk with 0.9 MB
left, and held nothing.
