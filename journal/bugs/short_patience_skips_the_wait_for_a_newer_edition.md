# A short patience skipped the wait for a newer edition

**Found by.** An independent tester, by reading the code.

**How it showed.** With a patience under four seconds, an update succeeded on the first ring relay's word, although a slower
one might have had a newer edition.

**Cause.** The deadline also ended the wait for the other relays, and the verdict did not ask whether that wait was over.

**Fix.** An update that is about to succeed finishes that wait, whatever its patience. A lasting link now also obeys a
patience under 30 s.

**Test.** `test_a_short_patience_does_not_cut_the_wait_for_slower_ring_relays` in `tests/client/test_citing.py`.

**Cost.** Such a call takes up to four seconds longer.

**Failed attempts.** None.
