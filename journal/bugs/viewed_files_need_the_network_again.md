# A viewed file needs its seeder again after four other collections

**Found by.** An independent tester of the clients.

**How it showed.** Its pieces were still in memory, but it could not be shown while the seeder was away.

**Cause.** The player keeps four manifests, whichever pieces are cached.

**Fix.** Open. Manifests should share the pieces' cache and its budget.

**Test.** `test_a_viewed_file_is_shown_again_without_its_seeder_after_other_collections` in `tests/daemon/test_player.py`, an
expected failure.

**Cost.** None.

**Failed attempts.** None.
