# A new computer signed over the live edition on one relay's word

**Found by.** An independent tester of the core.

**How it showed.** One ring relay returned from a long outage, and the four that held the pointer dropped out for 20 s.
`catalogue publish` on a new computer then signed without asking, and a reader got a file that the last edition had excluded.

**Cause.** Subscribers [waited for a quorum](returning_ring_relay_passes_off_an_old_edition.md), but the publisher still believed
one empty answer after four seconds.

**Fix.** The publisher's lookup waits for the same quorum, before it signs and before a starting home serves its links. It says why it
waits. A longer outage still hid the edition, so a home without the catalogue's history now [never signs unasked](../consent.md).

**Test.** `test_a_new_computer_does_not_sign_on_the_word_of_one_replica` in `tests/client/test_restarted_ring.py`. Of 12 seeds, 10
failed before. With outages of 15, 22 and 24 s, none, none and 2 of 24 fail now. Its case of 90 s failed until the home had to ask.

**Cost.** While two replicas or three reserves are down, or the network is congested, a start and a publication each take 25 s
longer. An outage of about that length can still hide the edition from an owner who has agreed to start afresh, as can an old computer that has stopped without a mirror.

**Failed attempts.** None was built against delisting.
The tester's scene still shows the bug on a `--testing` network, whose directory delists the four holders within seconds, so that their
empty successors answer. A real one takes over two minutes. With the directory still reaching them, the old code signed and the new one
refused.
