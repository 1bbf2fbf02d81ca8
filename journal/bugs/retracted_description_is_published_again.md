# A retracted description came back with its folder

**Found by.** The independent review of a58953ad.

**How it showed.** In `retracted_description_is_published_again`, a donor's name was signed again.

**Cause.** Descriptions were also stored by path, and the path's outranked the last edition's.

**Fix.** A description belongs to the collection, which is found by [one match](../one-match.md).

**Test.** `test_a_retracted_licence_does_not_return_with_the_folder` in `tests/client/test_moved_collections.py`.

**Cost.** The edition's record also holds the collections that are no longer listed.

**Failed attempts.** None.
