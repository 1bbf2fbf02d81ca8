# A first edition listed, unasked, a file that had been confirmed only for a share

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** In a home with exclusions, a file was confirmed for a share whose link went to one friend. The first
`catalogue publish` of that folder listed it for everybody, without a question. A second edition would have asked.

**Cause.** With no link that was last listed, a first edition was compared with the folder's share.

**Fix.** A share stands in for the last listed link only if none of its path's files ever needed a confirmation or the
waiver. Such files were shared before or with the home's first exclusion, when publishing them would have asked nothing
either. `exclusion_undone_by_restart` depends on that case. Withdrawn content is asked about regardless.

The first version took a record from an earlier release, which does not say whether consent was needed, to mean that none
was. Such a share now stands in only if the home had excluded nothing before the request.

**Test.** `test_consent_to_share_a_file_is_no_consent_to_list_it_in_a_first_edition` and
`test_a_share_that_an_earlier_release_confirmed_does_not_stand_in_for_a_first_edition` in `tests/client/test_confirming.py`.

**Cost.** One more question at a first edition. A path's record has one more optional field. An upgraded home that has
exclusions confirms every file of its first edition.

**Failed attempts.** None.
