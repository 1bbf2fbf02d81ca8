# A restored home's hold did not follow a symbolic link to a new disk

**Found by.** An independent tester of the operator's tools.

**How it showed.** `share --all-new-files` asked nothing, and gave out a file that was withdrawn after the backup.

**Cause.** The new place got a fresh record.

**Fix.** A hold follows a symbolic link wherever it leads, as exclusions do.

**Test.** `test_a_restores_hold_follows_a_symbolic_link_to_a_new_disk` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
