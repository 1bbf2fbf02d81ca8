# Ring relays that restarted in turn hid a large archive's collections

**Found by.** An independent tester of the network's core.

**How it showed.** A seeder shared 300 collections, and nine of eleven relays were restarted one at a time, as in a round of upgrades.
Three of ten links could then not be found, although the seeder said `sharing`. That lasts until the next renewal, for up to 100 minutes.

**Cause.** Relays kept descriptors only in memory, and a seeder cannot see a restart that leaves the list unchanged.

**Fix.** A relay saves each slot that has more than three minutes left, and restores it before it answers. It saves 4,096 at most,
because the seeders of a fuller store [are told to renew soon](brief_floods_hide_a_large_archive.md#floods-of-whole-stores). A relay
that loses its whole disk has a new key, so the list changes and seeders announce again.

**Test.** `test_ring_relays_that_restart_in_turn_do_not_hide_a_large_archive` and
`test_a_restart_keeps_exactly_the_long_lived_slots_until_they_expire`.

**Cost.** Up to 1.3 MB of memory and of disk, of which the changed pages are written every ten seconds. Whoever seizes a relay's disk
can see which positions it stored, with their encrypted descriptors. A crash still loses the last ten seconds. A relay loses its slots
as before if it runs an earlier release, cannot write, or returns with its key but no other state. All four replicas must do so between two
renewals to hide a collection.

**Failed attempts.** None.

**A gap in that fix.** If the seeder had restarted while all four replicas were away, they restored a dead descriptor. A reader then
alternated between them for minutes, and never tried the reserves, where the live one was. A stalled download now avoids a relay that
listed few seeders for 30 s, and so reaches a reserve after two replicas
(`test_replicas_that_restore_a_dead_descriptor_do_not_keep_a_reader_from_the_reserves`). Once those seeders have been tried in vain, it also leaves
such a relay as soon as an empty one. The download then takes under 30 s, where empty replicas took 16
(`test_a_download_leaves_replicas_that_restored_a_dead_descriptor_nearly_as_soon_as_empty_ones`).

**A second gap.** An idle relay that was stopped cleanly left before it had saved its last ten seconds. It now saves as soon as it begins to stop
(`test_ring_relays_that_are_stopped_at_once_save_their_latest_slots`).
