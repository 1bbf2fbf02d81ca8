# A renamed collection could still lose its exclusions

**Found by.** A tester of the fix for moved folders.

**How it showed.** In `renamed_collection_loses_its_exclusions_unasked`, `--all-new-files` gave out an excluded file after an
edit or a split.

**Cause.** Only a clear match carried exclusions, and only the folder's own.

**Fix.** A new collection with any file of one that has left its place gets that one's exclusions, with those of the folders
inside and above it. If a split would lose a description, that is a question.

**Test.** `test_exclusions_follow_a_collection_or_its_parts` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** Asking whenever one file was in common also stopped an unrelated folder, as an older test showed.
