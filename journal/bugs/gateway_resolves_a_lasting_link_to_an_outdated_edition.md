# A gateway led a lasting link to a replaced collection without a word

**Found by.** An independent tester of the core.

**How it showed.** The gateway had heard of a correction that it could not fetch. Its operator was told so, and a visitor was not.

**Cause.** A visitor's link is read in the held edition, which was never compared with the newest pointer.

**Fix.** A gateway [serves nothing of a catalogue](../silence-is-no-answer.md) until it has the correction. If the newer edition only
adds, or the operator has named the edition to serve, the visitor gets a notice.

**Test.** `test_a_visitor_is_told_if_a_lasting_link_is_read_in_an_outdated_edition` in `tests/client/test_citing.py`.

**Cost.** Visitors wait for a few seconds after each correction.

**Failed attempts.** At first there was only the notice, and the replaced collection was still served.
