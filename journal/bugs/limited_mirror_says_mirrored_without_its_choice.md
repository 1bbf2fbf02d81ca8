# A mirror said `mirrored` although it lacked a collection that it had chosen

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** It reported 2 of 2 collections, held one, and refused the other in every period.

**Cause.** Each review emptied the list of wishes before it made a new one, and the mirror looked complete in between. The catalogue does
not count folders, so the same collection was chosen again.

**Fix.** A review that sets a wish aside counts as not having chosen. A collection that does not fit is considered at its true size from
then on.

**Test.** `test_mirrored_is_not_said_while_a_chosen_collection_is_lacking` in `tests/client/test_mirror_room.py`.

**Cost.** The true size is learnt again after a restart or a new edition, and `mirrored` then waits for the next review.

**Failed attempts.** None.
