# A redaction by `sed -i` was called corruption

**Found by.** An independent tester of the fixes to homes and checks.

**How it showed.** After all files had been rewritten, the default plan undid the one edit, and `--accept` refused it.

**Cause.** [A fix for rot in copies](accept_records_rot_in_a_download.md) took any folder whose dates were all new for a copy.

**Fix.** That fix was undone.

**Test.** `test_an_edit_of_the_same_size_can_be_accepted_although_every_file_was_rewritten` in `tests/client/test_baselines.py`.

**Cost.** The earlier bug is open again.

**Failed attempts.** None.
