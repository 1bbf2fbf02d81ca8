# Collections that nobody seeds kept all others from being viewed

**Found by.** The developer who limited the viewers, by reading.

**How it showed.** Four waiting requests held up a fifth collection, or 32 at a gateway.

**Cause.** A viewer kept its place for as long as any request waited for it.

**Fix.** Waiting collections queue, and the first takes the place of a viewer that has received nothing for 10 s. One that has
had turns in vain goes last, and must wait for twice as long a silence each time, so that a slow network still gets long enough
turns.

**Test.** `test_collections_that_nobody_seeds_keep_no_other_from_being_viewed` in `tests/daemon/test_player.py`.

**Cost.** None.

**Failed attempts.** None.
