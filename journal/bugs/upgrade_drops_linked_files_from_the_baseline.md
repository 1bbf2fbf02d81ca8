# After an upgrade, `verify` missed the loss of a file that 0.2.0 had shared

**Found by.** An independent tester of the fixes to homes and checks.

**How it showed.** A file was added to a download and shared, or had returned after its removal was accepted. Its loss passed for
intact.

**Cause.** The amendments that stand in for an earlier release's links lacked such files, and were trusted to be complete.

**Fix.** An earlier release's latest link is covered in full, as that release did. One case is open: a path that was never
checked, and has no link by a person, [starts from its latest link](../baselines.md), whatever an earlier release's script had
lost by then.

**Test.** `test_a_file_that_an_earlier_release_shared_from_a_download_is_missed` in `tests/client/test_baselines.py`. The test
after it is the expected failure.

**Cost.** None.

**Failed attempts.** None.
