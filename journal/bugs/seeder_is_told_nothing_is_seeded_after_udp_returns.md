# The warning that UDP is blocked outlives the block

**Found by.** The independent review of a58953ad.

**How it showed.** `list` said that nothing was being seeded, while readers downloaded.

**Cause.** A passing state is reported as a warning, which the daemon keeps.

**Fix.** Open.

**Test.** An expected failure in `tests/cli/test_open_bugs.py`.

**Cost.** None.

**Failed attempts.** None.
