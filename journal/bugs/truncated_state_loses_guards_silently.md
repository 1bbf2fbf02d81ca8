# A state file that was cut to 0 or 1 bytes lost its guards without a warning

**Found by.** The independent review of e2e0ed49.

**How it showed.** After such damage to `user.db`, the next command drew new guards, and said nothing.

**Cause.** SQLite takes such a file for a new database. So did we, because we created the file before its table.

**Fix.** The file is made under another name, and renamed once it has its table. A file without a table is therefore
damaged, and is set aside with the usual warning.

**Test.** `test_a_state_file_that_is_cut_to_almost_nothing_is_reported` in `tests/runtime/test_saved_guards.py`.

**Cost.** An empty file that an earlier release left behind in a crash causes one needless warning.

**Failed attempts.** None.
