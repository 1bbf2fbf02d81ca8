# Two collections of one name were mixed in one folder

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `two_downloads_share_one_folder`, two downloads of different collections named `photos` finished
together. Both exited with 0, and the folder held files of both.

**Cause.** The lock belonged to a link, although what the two commands shared was the folder. Each found the name free,
and then moved its files in.

**Fix.** `store/place.py` gives each `DIR/NAME` one lock and one journal. Files move into or out of the folder only
under that lock, after the folder has been scanned again. The journal says whose files are arriving before the first one
moves, so a download that is killed still takes the name from an earlier record. The lock that only repairs and updates
shared is gone.

**Test.** In `tests/store/test_place.py`: `test_two_collections_of_one_name_are_never_mixed`,
`test_a_stale_record_does_not_claim_the_folder_of_a_download_that_was_killed`.

**Cost.** A first save writes the manifest once more, and makes four more syncs. A command that finds the lock taken
tries again after 3 s. `DIR/.lanternfish` gains an empty lock file for each name. The staging format's version stays 1,
because earlier releases ignore the new files, and raising it would lock them out. They do not take the new lock.
