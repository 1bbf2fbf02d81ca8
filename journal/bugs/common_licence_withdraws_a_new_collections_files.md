# A new collection took on another's exclusions, because both had the same licence

**Found by.** An independent tester of the operator's tools.

**How it showed.** Its recordings were left out and withdrawn, and its own share's link ended.

**Cause.** One common file was taken as proof of a copy.

**Fix.** [Only a file that is itself recognised](../excluded-files.md) is left out unasked, and doubt is a question.

**Test.** `test_a_common_licence_brings_no_exclusion_to_a_new_collection`, `test_two_common_files_bring_no_exclusion_either` and
`test_a_listed_collection_that_gets_the_common_licence_keeps_its_own_files` in `tests/client/test_moved_collections.py`, and
`tests/client/test_excluded_files.py`.

**Cost.** A script stops with a question if a folder has two of another collection's files, and new ones that its patterns match.

**Failed attempts.** The first rule went by the share of common names, and by any namesake. A second tester showed that it gave
out an excluded file that had been moved beside copies, and that it still withdrew a listed collection's own files.
It also read that collection's folder although the request did not name it, and so hung with its disk
(`test_a_common_licence_makes_no_request_read_a_folder_that_it_does_not_name`).
The second rule spared a folder with one common file, if the collection still had some excluded file. It gave out one of several that had
been moved, and an edited copy. It still excluded too much with two common files, or once the excluded files had been deleted.
