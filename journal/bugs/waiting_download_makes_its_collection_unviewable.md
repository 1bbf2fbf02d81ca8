# A download that waited for its disk kept its collection from being viewed

**Found by.** An independent tester of the clients.

**How it showed.** After the folder of a seeding download was deleted, or while a download's disk was full, a gateway answered 200
and sent nothing.

**Cause.** The player left every piece to a download that was running, even if that only waited for its disk. An error in reading
its files also ended the response.

**Fix.** The player relies on a running download only while that is at work. Otherwise it fetches the pieces as for any other
link.

**Test.** `test_a_download_that_waits_for_its_folder_does_not_keep_its_collection_from_being_read` in
`tests/daemon/test_player.py`.

**Cost.** While a download waits for room, viewing fetches even the pieces that it has.

**Failed attempts.** None.
