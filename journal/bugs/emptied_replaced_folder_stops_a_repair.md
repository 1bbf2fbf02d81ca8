# Emptying `replaced` during a repair made a download disown its folder

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A download's only saved file rotted, and was taken out of the folder to be fetched again. The reader
emptied `.lanternfish/replaced` meanwhile. The download then refused its own folder, because the reader's notes there were
"other data". Conversely, the copy that an old repair had left in `replaced` let a download that was fetched again save itself
into a foreign folder that had taken its name.

**Cause.** That a repair was under way was inferred from the `replaced` folder, which belongs to the user.

**Fix.** The fact is written down before the file moves, as the marker `mending` in the staging folder. The marker is deleted
when the download is saved again.

**Test.** In `tests/store/test_place.py`: `test_a_repair_goes_on_although_the_replaced_folder_was_emptied`,
`test_a_finished_repair_does_not_let_a_download_claim_a_folder_that_took_its_name`.

**Cost.** One more sync for each damaged file. A repair that an earlier release began has no marker. If it took every saved
file out of a folder with added files, it is refused until those are moved away.
