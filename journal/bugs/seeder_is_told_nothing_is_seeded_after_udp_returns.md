# The warning that UDP is blocked outlives the block

**Found by.** The independent review of a58953ad.

**How it showed.** `list` said that nothing was being seeded, while readers downloaded.

**Cause.** A passing state is reported as a warning, which the daemon keeps.

**Fix.** The daemon keeps no warnings. It asks its node for those whose cause is still there, which also covers a relay list
that cannot be saved, and a guard that fails circuits.

**Test.** `test_the_warning_that_udp_is_blocked_ends_with_the_block` in `tests/cli/test_without_udp.py`.

**Cost.** `list` no longer shows past warnings.

**Failed attempts.** None.
