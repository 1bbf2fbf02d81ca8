# Publishing gave four misleading messages

**Found by.** The independent review of a58953ad.

**How it showed.** A preview called an excluded file deleted. After a renaming, `--keep` did not mention `--without`. The
page said that nothing had changed when the publisher had, and lost that on a reload without asking (W12). A copied home
claimed that its cover had been excluded (W9).

**Cause.** Each message was chosen without the fact that told the cases apart.

**Fix.** Each now names the real cause.

**Test.** `tests/cli/test_publishing_requests.py`, and `test_a_copied_home_does_not_claim_that_its_cover_was_excluded` in
`tests/client/test_scope_of_requests.py`.

**Cost.** None.

**Failed attempts.** None.
