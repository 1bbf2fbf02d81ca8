# One torn line in `fixity.copies` made every restart forget every pass

**Found by.** An independent tester of the fixes to saved downloads.

**How it showed.** The home's disk was full during a `verify --log`. From then on, `list` said `unchecked` after each restart.

**Cause.** A damaged line voids every pass up to the next entry of its own log. Nothing was added to
[`fixity.copies`](restart_forgets_damage_in_another_log.md) until somebody used `--log` again.

**Fix.** While that file ends with a damaged line, the next entry of any log is copied to it.

**Test.** `test_a_damaged_copy_of_an_entry_voids_only_the_passes_before_it`.

**Cost.** The end of that file is read for each entry.
