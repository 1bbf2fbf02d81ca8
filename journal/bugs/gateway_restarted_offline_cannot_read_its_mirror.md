# A gateway that starts without a network cannot read its mirror

**Found by.** An independent tester of the fixes to the page and the gateway.

**How it showed.** Every file got 503 until the mirror was paused.

**Cause.** A running mirror's copies are read only once it seeds them.

**Fix.** Until a mirror has begun to follow an edition, its copies are read like a paused mirror's.

**Test.** `test_a_mirrors_copy_is_read_after_a_restart_without_a_network` in `tests/daemon/test_player.py`.

**Cost.** None.

**Failed attempts.** None.
