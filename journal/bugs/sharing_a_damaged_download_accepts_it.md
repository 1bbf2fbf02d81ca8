# Sharing a damaged download at a terminal made it "intact"

**Found by.** The independent review of a58953ad.

**How it showed.** A download had a truncated and a lost file. `share` gave no warning, and `verify` then accepted both.

**Cause.** A person's link accepted every difference, even from the link that had been downloaded.

**Fix.** No link accepts a change to a downloaded file, and every request warns of such files. Only `verify --accept` records one.

**Test.** `test_sharing_a_damaged_download_warns_and_accepts_nothing` in `tests/client/test_baselines.py`.

**Cost.** Whoever redacts a download and publishes it must also accept that.

**Failed attempts.** None.

At first a confirmed plan for `--only '*'` then undid such a redaction, as a tester's `repair_undoes_a_published_redaction_of_a_download`
showed. A published change to a download is now planned only by its exact name (`test_a_repair_does_not_undo_a_published_redaction_of_a_download`).
