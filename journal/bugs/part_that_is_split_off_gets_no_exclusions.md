# A part that was split off got no exclusions while the old folder was there

**Found by.** An independent tester of the clients.

**How it showed.** `--all-new-files` then gave out its excluded files.

**Cause.** Only a collection that had left its place counted as a source of others.

**Fix.** A folder gets the exclusions of every changed or retired collection from which it has a file.

**Test.** `test_a_part_that_is_split_off_gets_the_exclusions_of_the_folder_that_stays` in
`tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
