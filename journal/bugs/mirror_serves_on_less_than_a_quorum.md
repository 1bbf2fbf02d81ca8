# A mirror served, and a publisher signed, on the word of less than a quorum

**Found by.** A review of the known limits.

**How it showed.** While the four ring relays that held a takedown's pointer were silent, a starting mirror or gateway served the
withdrawn file after 25 s. A publisher signed over an edition in the same way. A running former publisher also went on for up to
ten minutes, between two lookups.

**Cause.** Every caller took a lookup that had run out of patience for an answer.

**Fix.** Nothing is served or signed without `PointerWatch.final_answer`, and the watch goes on asking. A publisher watches
steadily, as a mirror does, and like one needs no new quorum while it has gone on listening.

**Test.** `test_nothing_is_served_or_signed_on_the_word_of_less_than_a_quorum` in `tests/client/test_dark_mirrors.py`, and
`test_a_running_former_publisher_stops_within_seconds` in `tests/client/test_finishing_takedowns.py`.

**Cost.** While four of a catalogue's eight ring relays are dead and still listed, a mirror, gateway or seeding reader that starts
stays dark, and a publisher that starts signs nothing. That used to take five. A publisher keeps three more circuits.

**Failed attempts.** At first every signature needed a fresh quorum. The fault tests in `tests/client/test_restarted_ring.py` then
showed a running publisher unable to publish with four ring relays cut off, which it could before.
A publisher that was listening until its request began therefore signs a minute later even if no ring relay has answered, unless
its own line has failed. It can then miss only an edition from that minute.
