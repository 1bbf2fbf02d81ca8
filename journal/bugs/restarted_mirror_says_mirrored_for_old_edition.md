# A mirror that had been away said `mirrored` of its old edition

**Found by.** An independent tester of the clients.

**How it showed.** A mirror's daemon was killed, the publisher signed a second edition, and the daemon was started again.
`catalogue mirror` then printed `mirrored` and exited with 0, without the new edition's collection. An archive that waited for
that before it switched its publisher off would have lost the only source.

**Cause.** The mirror reported as soon as it had checked its stored edition's copies, whatever the ring was about to say, or had
already said.

**Fix.** `mirrored` needs an answer from the ring, which may be empty, four more seconds for the other ring relays, and the
newest edition that the mirror has heard of, unless that is not a catalogue, or nothing of it has arrived for 30 s.
The message then says that there is a newer edition. The earlier edition is served meanwhile.

**Test.** `test_a_mirror_does_not_say_mirrored_of_an_edition_that_has_been_replaced` and
`test_a_mirror_says_so_if_it_makes_do_with_an_earlier_edition`.

**Cost.** `mirrored` comes at least four seconds after a start. It does not come while the node is cut off, and comes 30 s late
if nobody seeds the newest edition. The mirror reports `waiting` meanwhile.

**Failed attempts.** At first `mirrored` waited for the newest edition without limit. `tests/promises/test_everyday.py` then failed:
a mirror that comes back after the publisher has gone for good must still say that it serves what it has.

A second lookup for a repeated `catalogue mirror` was built, and removed. Each request restarts the mirror, and so asks the ring already
(`test_a_running_mirror_asks_the_ring_before_it_says_mirrored_again`).
