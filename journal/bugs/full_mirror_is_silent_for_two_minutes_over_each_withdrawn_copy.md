# A mirror that needed room waited two silent minutes for each withdrawn copy

**Found by.** A tester of mirrors.

**How it showed.** After a smaller `--disk`, the command printed nothing, and `list` gave no reason.

**Cause.** It asked the publisher to vouch for collections that the edition had dropped, and reported no wait.

**Fix.** A copy whose collection the edition no longer has is kept at once, and the mirror advises `catalogue prune`. While it
asks about any other, it says so.

**Test.** `test_a_withdrawn_copy_is_kept_at_once_when_room_is_needed` in `tests/client/test_kept_collections.py`.

**Cost.** The former edition of a corrected collection still takes two minutes, since only the publisher knows that it is no
longer served. The copy from before a renaming now goes only by `prune`.

**Failed attempts.** None.
