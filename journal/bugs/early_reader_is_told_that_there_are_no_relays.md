# An early upgrader is told that there are no relays

**Found by.** The independent review of a58953ad.

**How it showed.** `doctor` asked for volunteers, where the relays needed upgrading.

**Cause.** Relays without a common protocol are dropped from the list without a trace.

**Fix.** The list remembers the relays that it leaves out. `doctor`, and every wait that they cause, says how many there are
and who has to upgrade.

**Test.** `test_a_reader_who_can_use_no_relay_is_told_who_has_to_upgrade` in `tests/upgrade/test_mixed_network.py`.

**Cost.** None.

**Failed attempts.** None.
