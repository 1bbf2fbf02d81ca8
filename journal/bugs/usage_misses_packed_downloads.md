# Packed downloads count as a fraction

**Found by.** The independent review of a58953ad.

**How it showed.** Three whole downloads of text were exported as fewer.

**Cause.** The packed bytes that were sent are divided by the collection's own size.

**Fix.** Each chunk counts as its share of its piece's own bytes, until one downloader has been sent the whole piece
(`swarm/upload/served_content.py`). So neither packing, padding, manifests nor repeats change the count. A collection of ten
bytes used to count hundreds of downloads for each.

**Test.** `test_a_packed_download_counts_as_a_whole_one` and `test_each_download_of_a_small_collection_counts_once` in
`tests/client/test_citing.py`.

**Cost.** One call for each batch of chunks that is queued. Earlier totals are kept as they are.

**Failed attempts.** None.
