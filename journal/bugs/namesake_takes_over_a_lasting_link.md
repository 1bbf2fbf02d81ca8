# A lasting link passed to another folder of the same name

**Found by.** The independent review of a58953ad.

**How it showed.** In `namesake_takes_over_a_lasting_link`, a cited link was first refused, and later saved another year's
photographs. A renaming also ended a link for good (K69).

**Cause.** A lasting link named an entry by its folder's name alone.

**Fix.** An entry may have a `cited_as`. A name that any other collection has had is never given out again unasked, and a
renaming asks whether to keep the old one. See [one match](../one-match.md).

**Test.** `test_a_namesake_never_takes_over_a_lasting_link` and `test_a_renamed_folder_may_go_on_being_cited_by_its_old_name`
in `tests/client/test_moved_collections.py`.

**Cost.** Catalogues gain an optional field. Readers of 0.2.0 ignore it, and still go by the folder's name.

**Failed attempts.** None.
