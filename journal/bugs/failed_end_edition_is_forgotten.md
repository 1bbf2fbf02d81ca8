# A refused publication forgot the edition that it ended

**Found by.** The independent review of a58953ad.

**How it showed.** In `failed_end_edition_is_forgotten`, the next edition still allowed an unredacted one. A refused
`--without` was forgotten likewise.

**Cause.** Endings were stored only as part of a request that had passed validation.

**Fix.** They are recorded with the first withdrawal of files, before anything is validated (`library/taken_back.py`). No
edition inherits them, and they also overtake an allowance that is still being prepared.

**Test.** `test_a_refused_request_still_ends_an_edition` in `tests/cli/test_publishing_requests.py`, and
`tests/client/test_scope_of_requests.py`.

**Cost.** The settings gain an optional field. Such a request makes one more commit.

**Failed attempts.** None.
