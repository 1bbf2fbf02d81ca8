# A download was refused as "other data" beside an added file

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `added_file_stops_rot_repair_for_good`, a repaired file was never put back beside a `.DS_Store`.
In `moved_and_restored_download_is_disowned`, an intact download was refused after it had been renamed for a moment.

**Cause.** Whose folder it was had been inferred from the ledger, which forgets a file that is being repaired or is
away.

**Fix.** The `saved` record says whose folder it is. It is doubted only if none of its files is left and the folder
holds other visible files. A daemon that finds a saved folder absent keeps its ledger.

**Test.** In `tests/store/test_place.py`: `test_the_only_saved_file_is_repaired_beside_an_added_one`,
`test_a_download_that_was_away_for_a_moment_is_still_its_own`,
`test_the_record_does_not_claim_another_folder_that_was_given_the_name`.

**Cost.** None.
