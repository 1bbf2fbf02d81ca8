# The page could not show a deleted file, and ticked files that were not there

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `deleted_file_never_plays_again`, the page could show neither a deleted file nor the small files
beside it. It ticked that file, and also files that had been received but were not yet in their folder.

**Cause.** Both trusted the list of stored pieces.

**Fix.** A piece of a file that is not in its folder is fetched like any other. `files` has a new field, `saved`, which
is true only if the file is recorded as saved and is in its folder.

**Test.** In `tests/client/test_destinations.py`: `test_a_deleted_file_is_shown_from_the_network_and_is_not_ticked`,
`test_a_received_file_is_not_ticked_until_it_is_in_its_folder`.

**Cost.** One `stat` for each received file that is listed.

**Failed attempts.** Fetching every unreadable piece also covered up rot, which an existing test of the page expects to
end the response.
