# A new collection took on another's exclusions, because both had the same licence

**Found by.** An independent tester of the operator's tools.

**How it showed.** Its recordings were left out and withdrawn, and its own share's link ended.

**Cause.** One common file was taken as proof of a copy.

**Fix.** A collection lends no exclusion to a folder that has just one of its published files, if it still has all those and some
of its excluded ones, and the folder has no copy of the latter.

**Test.** `test_a_common_licence_brings_no_exclusion_to_a_new_collection`,
`test_a_listed_collection_that_gets_the_common_licence_keeps_its_own_files` and
`test_an_excluded_file_that_is_moved_beside_copies_of_public_ones_stays_excluded` in `tests/client/test_moved_collections.py`.

**Cost.** Two common files still count as a copy, and so exclude too much. A folder that gets one published file, and one of
several excluded ones by a move, is not recognised.

**Failed attempts.** The first rule went by the share of common names, and by any namesake. A second tester showed that it gave
out an excluded file that had been moved beside copies, and that it still withdrew a listed collection's own files.
It also read that collection's folder although the request did not name it, and so hung with its disk
(`test_a_common_licence_makes_no_request_read_a_folder_that_it_does_not_name`).
