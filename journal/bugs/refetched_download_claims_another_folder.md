# A download was saved into somebody else's folder

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A saved download was deleted and fetched again. Meanwhile another folder was given its name. The
download put its files among that folder's, and said `saved`. e2e0ed49 refused.

**Cause.** The fix for `added_file_stops_rot_repair_for_good` took a draft of a saved file as proof that the folder was the
download's own.

**Fix.** A draft counts only if that file was moved out of the folder to be repaired. An empty file does not count.

**Test.** `test_a_download_that_is_fetched_again_does_not_claim_a_folder_that_took_its_name_meanwhile` in
`tests/store/test_interrupted_updates.py`.

**Cost.** If every saved file is deleted and only the reader's own remain, `get` refuses the folder, as e2e0ed49 did.
