# A copy lost its exclusion if an open collection had its public files too

**Found by.** An independent tester of the fixes to moves and sharing.

**How it showed.** An unattended publication gave out the file.

**Cause.** Files that an unrestricted collection also has were no evidence of a copy.

**Fix.** They are, together with a file of the name and size of an excluded one.

**Test.** `test_a_copy_is_recognised_although_an_open_collection_has_its_public_files_too` in
`tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
