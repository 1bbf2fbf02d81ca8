# A home that was restored without its permissions left `fixity.copies` open

**Found by.** A tester of restores and upgrades.

**How it showed.** Every account could read the paths of its collections, and the names of damaged files.

**Cause.** A home may be a folder that has other uses, so only entries with known names are closed. Nothing kept that list complete, and it lacked a
dozen.

**Fix.** The list has them all, and a test compares it with the module's table of entries and with the sample homes. The list of former guards beside
the home is closed too, when it is read.

**Test.** `test_every_entry_that_a_home_can_have_is_closed_after_a_restore_without_permissions` in `tests/runtime/test_home.py`.

**Cost.** None.

**Failed attempts.** None.
