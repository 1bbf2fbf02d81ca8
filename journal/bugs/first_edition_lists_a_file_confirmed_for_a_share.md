# A first edition listed, unasked, a file that had been confirmed only for a share

**How it showed.** In a home with exclusions, a file was confirmed for a share whose link went to one friend. The first
`catalogue publish` of that folder listed it for everybody, without a question. A second edition would have asked.

**Cause.** With no link that was last listed, a first edition was compared with the folder's share.

**Fix.** A share stands in for the last listed link only if none of its path's files ever needed a confirmation or the
waiver. Such files were shared before or with the home's first exclusion, when publishing them would have asked nothing
either. `exclusion_undone_by_restart` depends on that case. Withdrawn content is asked about regardless.

**Test.** `test_consent_to_share_a_file_is_no_consent_to_list_it_in_a_first_edition` in `tests/client/test_confirming.py`.

**Cost.** One more question at a first edition. A path's record has one more optional field, which earlier builds did not
set, so their confirmed shares still stand in.

**Failed attempts.** None.
