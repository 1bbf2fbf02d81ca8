# A returning collection was compared with the one that had taken its place

**Found by.** An independent tester of moves and checks.

**How it showed.** It had been out of the catalogue, and another collection had been renamed into its place. When it came back under a new
name, its truncated file was never named, and all the other's files were called missing.

**Cause.** It inherited the baseline of its old place.

**Fix.** If another link has been listed from that place since, it inherits the files of its own last listing.

**Test.** `test_a_returning_collection_gets_no_baseline_from_the_one_that_has_taken_its_place` in `tests/client/test_moved_collections.py`.

**Cost.** Damage that a script had published before it left is then part of its baseline, since the earlier one has gone.

**Failed attempts.** None.
