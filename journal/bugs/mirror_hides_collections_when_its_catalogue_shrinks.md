# A mirror's collections could not be found after its catalogue fell below 32

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** For up to ten minutes after `mirrored`, followers could not reach its small collections.

**Cause.** Their announcements had been put off, because they could be reached through the catalogue's descriptor. That descriptor then
went.

**Fix.** A collection that leaves a catalogue's descriptor ends its delay.

**Test.** `test_a_mirror_announces_its_collections_once_its_catalogue_is_no_longer_large` in `tests/client/test_mirror_room.py`.

**Cost.** None.

**Failed attempts.** None.
