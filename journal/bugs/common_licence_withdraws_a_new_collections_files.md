# A new collection took on another's exclusions, because both had the same licence

**Found by.** An independent tester of the operator's tools.

**How it showed.** Its recordings were left out and withdrawn, and its own share's link ended.

**Cause.** One common file was taken as proof of a copy.

**Fix.** A collection that is intact in its place lends its exclusions only to a folder that mostly has its names, or that has a
namesake of a file which it excludes.

**Test.** `test_a_common_licence_brings_no_exclusion_to_a_new_collection` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
