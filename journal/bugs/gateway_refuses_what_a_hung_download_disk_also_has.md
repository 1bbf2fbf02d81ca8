# A download that could not answer kept its collection from visitors

**Found by.** A tester of clients and connectors.

**How it showed.** With a copy on a disk that hung, every visitor got 503, although the publisher was online. So they did while a
download of 149,800 files was being updated (`update_of_a_large_download_shuts_out_visitors`).

**Cause.** A download that had chosen the file was the only source that was asked.

**Fix.** A download's disk is passed over when it is silent, as a share's or a mirror's is. So is a download that lacks the piece
and is still reading its own files.

**Test.** The last two tests of `tests/daemon/test_player.py`.

**Cost.** Such a piece may be fetched twice.

**Failed attempts.** None.
