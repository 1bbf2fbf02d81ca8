# A person who was shown "0 edited" accepted damage by publishing

**Found by.** The independent review of a58953ad.

**How it showed.** A script published an emptied file, which checks reported. A person published one more file, and the next check
passed.

**Cause.** One bit of the latest link accepted every difference from the baseline, whoever had seen it.

**Fix.** [Each link commits an amendment](../baselines.md) to the baseline. It accepts only the changes since the edition or link
that it replaces, and its notice names each. The notice warns of any other difference.

**Test.** `test_a_person_who_adds_a_file_is_warned_of_a_scripts_damage_and_accepts_none` in `tests/client/test_baselines.py`.

**Cost.** An edit that a script was the first to publish needs `verify --accept`.

**Failed attempts.** None.
