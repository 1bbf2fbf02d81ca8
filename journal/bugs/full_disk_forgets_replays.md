# A relay whose disk was full forgot all but its last 512 CREATE cells at a restart

**Found by.** An independent tester of the relays.

**How it showed.** On real processes, a relay's disk filled, and the relay went on to admit 700 circuits. After an orderly
restart it accepted replays of 188 of them.

**Cause.** [The record of CREATE cells](replays_are_forgotten_at_a_restart.md) is kept in `relay.db`, and a database needs
new space for every write. Only the latest 512 were also kept in a file that is overwritten in place.

**Fix.** The pages that the database refuses go to two preallocated files, `relay.db-replays-reserve0` and `1`, as a
relay list does. At a start, the later version of each page counts. The files are made when a page is saved while 4.3 MB
are free. They are read before anything is saved, because the repair of a damaged `relay.db` on a full disk used to overwrite them.

Without those files, the record is lost, but the file of the latest 512 shows that: none of them is in a saved page. A relay that
finds this at its start erases its onion keys, so that it cannot read any earlier CREATE. It does the same if that file is
empty, which is how a disk leaves it that was full before the first CREATE. A tester had replayed all of 100 cells at such a relay.

A tester also flipped one bit in a page in `relay.db`, and replayed 233 of 1,001 cells. Pages are numbered, so a relay now erases its keys if one is
missing too. It saves the next page's number together with the new key, and so does that only once for each loss. It skips a number
before that page, so that it notices the loss again if a full disk has taken the pages but not the key.

The file of the latest 512 used to be created at the first CREATE, and to grow. On a tmpfs whose inodes ran out before that, 100, 300 and 700
cells were all forgotten, with no sign of the loss. A write that stopped after 1,024 bytes hid a loss too. A relay now creates the file
at its first start, with all of its 4,096 bytes, and empties it whenever the disk refuses any part of a write.

**Open.** A disk may refuse even to overwrite or empty that file, or may have had no inode for it since this release was first started.
A missing file cannot count as a loss, because every relay of an earlier release lacks it. Such a relay restarts in the same state whether a CREATE came or not. It
could only refuse every circuit while its disk fails, or erase its keys after every unclean exit, which [was
tried](replays_are_forgotten_at_a_restart.md).

**Test.** `test_creates_that_arrive_while_the_disk_is_full_are_remembered_after_restarts` in
`tests/runtime/test_reserve.py`. Its case in which nothing can be written is a strict expected failure. See also
`test_the_reserve_for_creates_does_not_take_the_last_of_a_disk`,
`test_a_disk_that_was_full_before_the_first_create_shows_that_it_has_lost_some`,
`test_a_disk_without_a_free_inode_hides_no_loss_of_creates`, whose case of a disk that never had one is a strict expected failure too,
`test_a_disk_that_takes_only_a_part_of_the_latest_creates_shows_the_loss`,
`test_a_database_that_is_damaged_while_the_disk_is_full_does_not_cost_the_reserves_creates`,
`test_a_relay_whose_full_disk_has_lost_creates_replaces_its_onion_key` and
`test_a_relay_that_has_lost_a_page_of_creates_to_damage_replaces_its_onion_key_once` in `tests/directory/test_onion_keys.py`.

**Cost.** A relay's home takes 2.2 MB more, in files that earlier releases ignore. While the disk is full, each save
writes up to 0.5 MB. A relay that has erased its keys carries no circuits until its users have the next list, which takes about a
quarter of an hour. That also follows if it is killed while a slow disk is 512 cells behind, or if a power cut fills that file with garbage
or, just after the first start of all, leaves it empty. So does a restart directly after a failed write to that file.

**Failed attempts.** At first the files were made whatever was free. A tester showed that they then filled a disk with 0.9 MB
left, and held nothing.
