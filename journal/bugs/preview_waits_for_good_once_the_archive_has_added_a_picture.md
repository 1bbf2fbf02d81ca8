# Python's `preview` waited for good once the archive had added a picture

**Found by.** A tester of mirrors.

**How it showed.** A program that held the earlier edition could open the original, but its call for the preview never returned.

**Cause.** Only the newest edition's previews are served, and the call had the program's patience, which by default has no end.

**Fix.** It gives up after 30 s of silence, as the daemon does, and says to call `update`.

**Test.** `test_the_wait_for_a_preview_that_nobody_serves_ends_with_advice` in `tests/cli/test_failed_reads.py`.

**Cost.** A program that would have waited out an archive's absence must now call again.

**Failed attempts.** None.
