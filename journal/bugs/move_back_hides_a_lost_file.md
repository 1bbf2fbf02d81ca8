# A collection that came back from a spare disk was called intact, although it had lost a file

**Found by.** An independent tester of moves and checks.

**How it showed.** The file had been added and accepted on the spare disk, and the collection was shared through a symbolic link.

**Cause.** A baseline followed a move only to a place that had none, so the outdated one at the first place was used.

**Fix.** A baseline that is left behind notes which one continues it. If the collection comes back from the place that has the latest, that
replaces it.

**Test.** `test_a_collection_that_comes_back_brings_what_was_accepted_elsewhere` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
