# A mirror said `mirrored` while nothing of its chosen collection had arrived

**Found by.** A developer, in the events of a judged run on an overloaded machine.

**How it showed.** The mirror reported that it was keeping one collection. Two periods later it said that all that it had chosen was
saved, and only afterwards fetched that collection's list of files.

**Cause.** A download that has stored nothing keeps its room for one review. The second review dropped it from the holdings, but asked only
whether a *wish* had been set aside. Until the ring had answered, the mirror thus wanted nothing, and so had all of it.
[The earlier fix](limited_mirror_says_mirrored_without_its_choice.md) had covered the first review.

**Fix.** A review that leaves out any listed collection that was wished for or held counts as not having chosen.

**Test.** `test_mirrored_is_not_said_while_a_chosen_collection_has_not_begun_to_arrive` in `tests/client/test_mirror_waits.py`.

**Cost.** None.

**Failed attempts.** The first test passed without the fix. Its collection had one seeder, and another rule covers those.
