# An unchanged import of descriptions hid later changes to `bag-info.txt`

**Found by.** A review of release 0.3.0.

**How it showed.** Descriptions were exported and imported unchanged. A licence that was then corrected in `bag-info.txt` was never published.

**Cause.** Every imported cell counted as typed, which overrides the collection's files. The same held for a default cover.

**Fix.** The export's column `from_files` has a checksum of each cell that came from those files. An import ignores a cell that still matches.

**Test.** `test_an_unedited_cell_goes_on_following_the_collections_own_files` in `tests/client/test_exports.py`.

**Cost.** One more column, which release 0.3.0 refuses. That release's exports lack it, and what they have pinned stays typed.

**Not built.** Comparing each cell with the last edition. A script that imports one sheet every night would publish the new licence once, and
the old one again on the next night.
