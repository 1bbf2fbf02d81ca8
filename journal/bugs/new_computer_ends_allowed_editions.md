# A new computer ended every allowed edition

**Found by.** A tester of the round.

**How it showed.** In `new_computer_ends_allowed_editions`, mirrors stopped serving a cited link, which could not be allowed
again.

**Cause.** Only links that the home had issued could be allowed.

**Fix.** The newest edition's allowances are kept, until they are ended or anything is excluded.

**Test.** `test_a_new_computer_goes_on_allowing_an_edition_until_it_is_ended` in `tests/client/test_scope_of_requests.py`.

**Cost.** A collection with exclusions still loses them on a new computer, with a notice.

**Failed attempts.** None.
