# A viewed file needs its seeder again after four other collections

**Found by.** An independent tester of the clients.

**How it showed.** Its pieces were still in memory, but it could not be shown while the seeder was away.

**Cause.** The player keeps four manifests, whichever pieces are cached.

**Fix.** Manifests are kept by their size, up to a quarter of the size of the pieces' cache, and the least recently used goes
first.

**Test.** `test_a_viewed_file_is_shown_again_without_its_seeder_after_other_collections` in `tests/daemon/test_player.py`.

**Cost.** Up to 32 MiB more in a daemon, and a quarter of `--cache` in a gateway.

**Failed attempts.** None.
