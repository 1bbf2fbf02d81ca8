# A file that was excluded by its path went out once its folder had become a collection

**Found by.** An independent tester of the clients.

**How it showed.** `voices/tapes` became `tapes`, and the nightly `publish --all-new-files` gave out `tapes/names.csv`.

**Cause.** The exclusion followed the part unchanged, and matched nothing from its new top.

**Fix.** The files that a folder has from an earlier collection show where each subfolder has gone. Exclusions by path are added
for those places too.

A folder that was merged into another collection had the same fault, and now brings its exclusions too.

**Test.** `test_an_exclusion_by_path_follows_its_subfolder_to_another_depth` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
