# `verify` called rot intact in files that it never read

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `verify_skips_files_after_rename`, new files were never checked once one name had changed its
case. In `verify_skips_file_published_again`, neither was a file that had been withdrawn and published again.

**Cause.** Each link added its files to the baseline only once. If any two names collided, it added none, and was still
noted as added.

**Fix.** Every check adds the files of the latest link, except those whose removal was accepted and that are still
absent. A collision leaves out only the colliding name. A file of the latest link that the baseline cannot hold is
checked against that link.

**Test.** In `tests/client/test_destinations.py`: `test_new_files_are_checked_although_a_name_has_changed_its_case`,
`test_a_file_that_is_withdrawn_and_published_again_is_checked`,
`test_a_published_file_is_checked_although_its_name_collides_with_an_earlier_one`.

**Cost.** None.
