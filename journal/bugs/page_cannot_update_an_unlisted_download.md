# The page could not update a download that was not in its list

**Found by.** A tester of the round.

**How it showed.** In `page_cannot_update_an_unlisted_download`, `earlier_edition` was null, and the download then failed.

**Cause.** Only the folders of listed downloads were searched.

**Fix.** The download folder is searched too.

**Test.** `test_an_earlier_edition_in_the_download_folder_is_found_although_it_is_not_listed` in
`tests/client/test_newer_editions.py`.

**Cost.** None.

**Failed attempts.** None.
