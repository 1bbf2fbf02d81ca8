# Two viewers of one download replaced each other's urgent pieces

**Found by.** The independent review of a58953ad, by reading.

**How it showed.** In the simulator, two viewers of a film of 160 pieces had eleven each only after 40 or 66 pieces had arrived,
depending on who began.

**Cause.** A download has one list of urgent pieces, and each waiting read set it to its own.

**Fix.** The list has the next pieces of every waiting read, in turn. The figures became 32 and 54, in one run each.

**Test.** `test_two_viewers_of_one_download_do_not_cancel_each_others_urgent_pieces` in `tests/daemon/test_player.py`.

**Cost.** None.

**Failed attempts.** None.
