# A mirror went on vouching for previews that had gone from its disk

**Found by.** A tester of the fixes to mirrors.

**How it showed.** Long after `.previews` had been deleted, the publisher was told that it could switch off.

**Cause.** Only copies were watched.

**Fix.** Previews are watched in the same way, and fetched again.

**Test.** `test_a_mirror_notices_that_its_previews_have_gone_and_fetches_them_again` in `tests/client/test_damaged_copies.py`.

**Cost.** Up to 15,000 more files are looked for every 30 s.

**Failed attempts.** None.
