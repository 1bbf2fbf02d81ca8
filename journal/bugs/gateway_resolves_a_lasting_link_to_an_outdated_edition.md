# A gateway led a lasting link to a replaced collection without a word

**Found by.** An independent tester of the core.

**How it showed.** The gateway had heard of a correction that it could not fetch. Its operator was told so, and a visitor was not.

**Cause.** A visitor's link is read in the held edition, which was never compared with the newest pointer.

**Fix.** The visitor gets the operator's notice whenever the gateway knows of a newer edition.

**Test.** `test_a_visitor_is_told_if_a_lasting_link_is_read_in_an_outdated_edition` in `tests/client/test_citing.py`.

**Cost.** None. A gateway that has heard of no newer edition, because it is offline, still gives no notice.

**Failed attempts.** None.
