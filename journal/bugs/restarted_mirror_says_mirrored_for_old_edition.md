# A mirror that had been away said `mirrored` of its old edition

**Found by.** An independent tester of the clients.

**How it showed.** A mirror's daemon was killed, the publisher signed a second edition, and the daemon was started again.
`catalogue mirror` then printed `mirrored` and exited with 0, without the new edition's collection. An archive that waited for
that before it switched its publisher off would have lost the only source.

**Cause.** The mirror reported as soon as it had checked its stored edition's copies, whatever the ring was about to say, or had
already said.

**Fix.** `mirrored` needs an answer from the ring, which may be empty, four more seconds for the other ring relays, and the
newest edition that the mirror has heard of, unless that is not a catalogue. The earlier edition is served meanwhile. A
running mirror still hears of a new edition only at its next poll, so compare the event's `edition` with the publisher's.

**Test.** `test_a_mirror_does_not_say_mirrored_of_an_edition_that_has_been_replaced`.

**Cost.** `mirrored` comes at least four seconds after a start. It does not come while the node is cut off, or while nobody
seeds the newest edition that it knows of. The mirror then reports `waiting`.
