# A full home refused a takedown, and served on

**Found by.** A tester of the fixes to takedowns.

**How it showed.** With the home's disk full, `catalogue publish --keep --exclude` was refused, and the daemon went on giving the
file out.

**Cause.** The daemon reserves room for its database, but a restriction did not use it.

**Fix.** If the disk is full, the first step of a restriction deletes the reserve and tries again, whichever process runs it.

**Test.** `test_a_restriction_is_recorded_in_the_reserved_room_of_a_full_home` in `tests/client/test_finishing_takedowns.py`.

**Cost.** Only a home whose daemon has run has a reserve, of 128 KiB. Without enough room, the exclusion is still refused.

**Failed attempts.** None.
