# A seeder of one file cleared "at risk"

**How it showed.** In `partial_seeder_counts_as_a_copy`, the owner of the only whole copy was told that the collection
was not at risk.

**Cause.** The count came from the ring relays, which count descriptors but cannot read whether a seeder has everything.

**Fix.** If the relays count more than one seeder of a collection that the daemon seeds, it reads their descriptors, and
counts those that say they are complete. A seeder that loses a piece now withdraws that claim.

**Test.** In `tests/client/test_destinations.py`: `test_only_a_seeder_of_everything_counts_as_another_copy`.

**Cost.** Each such count makes one lookup on the seeding side, which is not marked as a download. Collections are
counted one after another, for at most 10 s each. The protocol is unchanged.

**Gaps in that fix.** A daemon that had downloaded a collection and then restarted counted itself twice, because the descriptor
from before the restart had another key. It therefore said that the only copy was not at risk. A lone partial seeder also
counted itself as complete. A home now leaves its own descriptors out, and counts its whole copies directly
(`test_a_seeder_that_restarts_does_not_count_itself_twice`, `test_a_partial_copy_does_not_count_itself`). Another home's
descriptor still counts until it expires.
