# Rebuilding a damaged library lost an exclusion that had just been confirmed

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `salvage_erases_confirmed_exclusion`, the daemon committed while another command was rebuilding
the file, and the rebuilt file replaced those commits.

**Cause.** SQLite's lock belongs to the file, and the salvage held no lock on it between reading and replacing it.

**Fix.** Every commit and every salvage holds one lock file in the home. A salvage checks again for damage once it has
the lock.

**Test.** `test_an_exclusion_is_not_confirmed_into_a_file_that_a_salvage_is_about_to_replace` in
`tests/library/test_damage.py`.

**Cost.** One file lock for each commit. A command of an earlier release that runs at the same time does not take it.

**Failed attempts.** None.
