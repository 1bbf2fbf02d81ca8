# An identical copy stripped a collection's licence

**Found by.** A tester of the fix for moved folders.

**How it showed.** In `identical_copy_strips_a_collections_licence`, the entry also lost its allowed edition.

**Cause.** Identical folders have one entry, and the later path's overwrote the other's.

**Fix.** The folder that has a description, or else more listed editions, gives the entry. The notice still mentions a
lasting link for the copy, which works only once the two differ.

**Test.** `test_an_identical_copy_does_not_strip_its_originals_entry` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
