# Root's `get --only` left a ledger that the service could not write

**Found by.** An independent tester of the fixes to moves and restores.

**How it showed.** The service's `get` of the rest blamed a disk error for ever.

**Cause.** SQLite creates that file itself, so [it was not given away](roots_repair_still_locks_the_service_out.md).

**Fix.** It is given away as soon as it is opened.

**Test.** `test_root_leaves_nothing_of_its_own_in_a_services_home_or_downloads` in `tests/archive/test_permissions.py`.

**Cost.** None.

**Failed attempts.** None.
