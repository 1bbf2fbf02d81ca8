# After an upgrade, `verify` missed the loss of a file that 0.2.0 had shared

**Found by.** An independent tester of the fixes to homes and checks.

**How it showed.** A file was added to a download and shared, or had returned after its removal was accepted. Its loss passed for
intact.

**Cause.** The amendments that stand in for an earlier release's links lacked such files, and were trusted to be complete.

**Fix.** The [inventory](../inventory.md) that is made for an earlier release's path covers its latest link in full. If the path
was never checked, it also has the files that only earlier links had.

**Test.** `test_a_file_that_an_earlier_release_shared_from_a_download_is_missed` and
`test_an_earlier_releases_script_hides_no_loss_from_a_first_check` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
