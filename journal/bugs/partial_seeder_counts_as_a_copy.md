# A seeder of one file cleared "at risk"

**How it showed.** In `partial_seeder_counts_as_a_copy`, the owner of the only whole copy was told that the collection
was not at risk.

**Cause.** The count came from the ring relays, which count descriptors but cannot read whether a seeder has everything.

**Fix.** If the relays count more than one seeder of a collection that the daemon seeds, it reads their descriptors, and
counts those that say they are complete. A seeder that loses a piece now withdraws that claim.

**Test.** In `tests/client/test_destinations.py`: `test_only_a_seeder_of_everything_counts_as_another_copy`.

**Cost.** Each such count makes one lookup on the seeding side, which is not marked as a download. Collections are
counted one after another, for at most 10 s each. The protocol is unchanged.
