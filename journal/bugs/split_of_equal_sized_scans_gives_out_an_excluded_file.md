# A split was missed if its scans had namesakes of their size

**Found by.** An independent tester of the operator's tools.

**How it showed.** `backs/3.tif` was excluded, and went out once `backs` was a collection. Numbered boxes of equal scans did the same.

**Cause.** `0.tif` of the new folder was taken for `0.tif` at the top of the old one.

**Fix.** Namesakes of one size are told apart by their dates, or else by their contents.

**Test.** `test_a_split_is_followed_although_its_scans_have_namesakes_of_their_size` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
