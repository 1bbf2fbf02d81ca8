# The storm's check of P58 confused two transfers in one folder

**Found by.** An independent checker of the promises.

**How it showed.** Storm 40028 failed `requests_survive` 6 times in 72: a folder was paused, although `resume` had been
confirmed. The daemon was right. A restored home had brought back an old, paused download, and the `resume` named its
update.

**Cause.** The check called a folder paused if any transfer in it was. That could also hide a lost `pause`.

**Fix.** Each listed transfer is held to its own last confirmed request. The folder's last request is judged as before
if its transfer is not listed, and so are settings. On the records of eight storms, only the verdict on 40028 changes,
and the forgery is caught equally often in each. A second reader found that this missed a wrongly paused transfer for
which no request had been recorded, so a transfer that nobody has paused must not be paused either.

**Test.** `test_two_transfers_in_one_folder_are_each_held_to_their_own_requests`. The old check gives one false alarm
there, and misses four lost requests.

**Cost.** None.
