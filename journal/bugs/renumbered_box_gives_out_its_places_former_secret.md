# A collection in another's former place gives out that one's excluded file

**Found by.** An independent tester of the last fixes, on real processes.

**How it showed.** `box1`, which excluded a file, became `box3`, and `box2` became `box1`. That file was later copied into the new `box1` under another name,
and `--all-new-files` published it unasked, which breaks P43. It is no regression.

**Cause.** The [notes of excluded files](../excluded-files.md) stay with a path. `is_excluded_elsewhere` takes those under `box1` for the new collection's own, and
the waiver covers a file that moves within its collection.

**Fix.** A file that resembles an excluded one [needs an answer](../consent.md), whichever path has the note. The waiver no longer covers a collection with exclusions.

**Test.** `test_a_collection_in_anothers_former_place_is_asked_about_that_ones_excluded_file`.

**Cost.** None.

**Failed attempts.** None was built.
