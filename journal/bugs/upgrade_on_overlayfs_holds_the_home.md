# The upgrade held a home on overlayfs whose owner had been changed

**Found by.** An independent tester of the changes to restores.

**How it showed.** A home of 0.2.0 that had been through `chown -R` was taken for a restore of unknown age.

**Cause.** [Birth times](btrfs_snapshot_of_a_home_serves_excluded_file.md) had become part of a file's identity there, so what
0.2.0 had noted no longer matched.

**Fix.** A stamp or a record without a number is also compared as its own release compared it.

**Test.** `test_a_change_of_owner_holds_no_home_that_was_made_on_a_disk_without_generations` in
`tests/upgrade/test_earlier_records.py`.

**Cost.** None.

**Failed attempts.** None.
