# A seeder that began after a correction never obeyed a takedown

**Found by.** A tester of the fixes to takedowns.

**How it showed.** `get --seed` was started again after its collection had been corrected. It went on serving a file that was
excluded later.

**Cause.** A catalogue became a download's source only if its edition listed the link.

**Fix.** The entry that has replaced the link is a source too.

**Test.** `test_a_reader_that_seeds_a_replaced_edition_obeys_a_later_takedown` in `tests/client/test_finishing_takedowns.py`.

**Cost.** None.

**Failed attempts.** None.
