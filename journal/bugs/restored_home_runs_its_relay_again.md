# A restored home ran the relay that its owner had stopped

**Found by.** A tester of restores and upgrades.

**How it showed.** The backup was confirmed before its daemon started. The daemon then ran the relay, and the directories listed its address.

**Cause.** Only a daemon that started in an unconfirmed home forgot the relay's terms.

**Fix.** Every commit in an unconfirmed home deletes them first, and so both the adoption and the confirmation do.

**Test.** `test_a_restored_home_that_is_confirmed_before_its_daemon_starts_has_no_relay` in `tests/library/test_relay_beside_seeding.py`.

**Cost.** None.

**Failed attempts.** None.
