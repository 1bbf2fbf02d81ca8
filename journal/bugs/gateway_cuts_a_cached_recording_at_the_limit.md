# At the monthly limit, the last cached pieces of a recording are refused

**Found by.** An independent tester of the fixes to the page and the gateway.

**How it showed.** The player got 503 for bytes that it had played before.

**Cause.** The cache is used only if it has all the pieces that are read ahead too.

**Fix.** A cached piece is returned at once. It starts the reading ahead, but does not wait for it or fail with it.

**Test.** `test_a_viewed_piece_is_shown_at_the_monthly_limit_although_the_next_is_absent` in `tests/daemon/test_player.py`.

**Cost.** None.

**Failed attempts.** None.
