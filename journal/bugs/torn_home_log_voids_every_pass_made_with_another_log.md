# One torn line in `fixity.log` made every restart forget every pass that had `--log`

**Found by.** An independent tester of the fixes to saved downloads.

**How it showed.** The home's disk filled during a plain `verify`. The user then checked only with `--log`, and `list` said `unchecked`
after each restart.

**Cause.** A damaged line voids every pass up to the next entry of its own log.
[An earlier fix](torn_copy_of_a_log_voids_every_later_pass.md) supplied that entry only for `fixity.copies`.

**Fix.** While `fixity.log` ends with a damaged line, the next entry of any log is copied to it too. A schedule's own log belongs to the
user and gets no entries about other paths, so a damaged end there voids passes until that schedule next runs.

**Test.** `test_a_torn_end_of_the_homes_log_voids_no_later_pass_in_another_log`.

**Cost.** The end of `fixity.log` is read for each entry, and that log may hold one entry of a check that had `--log`.
