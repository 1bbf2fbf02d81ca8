# Traffic on a full disk was counted twice

**Found by.** An independent tester of the network's fixes.

**How it showed.** A limited command used 47 MB while the disk was full. Room was made, a second command started, and the month's total became 94 MB.

**Cause.** [The reserve](unwritable_usage_file_renews_quota.md) held a copy of bytes that their command still meant to add to the database. The second command raised the database to that copy first.

**Fix.** Bytes are added once, to the database or else to the reserve, under its lock. The total is the larger of the two.

**Test.** `test_every_commands_traffic_on_a_full_disk_counts_once_when_there_is_room_again` in `tests/runtime/test_traffic_meter.py`.

**Cost.** None.

**Failed attempts.** None.
