# A restored home's gateway served files before the home was confirmed

**Found by.** The independent review of a58953ad.

**How it showed.** Visitors were given a catalogue and a download that had been taken back since the backup.

**Cause.** Only the network was held back, and a gateway reads saved files without it.

**Fix.** [The gate](../one-gate.md) gives visitors nothing from an unconfirmed home.

**Test.** `test_a_restored_home_offers_nothing_before_it_is_confirmed` in `tests/daemon/test_reading_room.py`.

**Cost.** None.

**Failed attempts.** None.
