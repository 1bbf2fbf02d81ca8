# A damaged usage file renewed the quota, or spent it

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** After its usage file was emptied or overwritten, a restarted relay took the month for unused. One
flipped bit in the total silently lowered it, or could put the relay to rest for the month.

**Cause.** The total had one copy, and no checksum.

**Fix.** The file holds each total's complement, and is set aside if the two disagree. A node with a limit also keeps
the total in its saved state, and no write leaves the file below the total that the node knows.

**Test.** `test_damage_to_the_usage_file_neither_renews_nor_spends_the_quota` in `tests/runtime/test_traffic_meter.py`.

**Cost.** With a limit, one more small write every ten seconds while there is traffic. The file gains a table and a
trigger, with which earlier releases still work. Deleting it no longer resets the month.

**Failed attempts.** None.
