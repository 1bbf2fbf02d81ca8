# `verify` asked for a withdrawn and destroyed file to be restored

**Found by.** The independent review of a58953ad.

**How it showed.** A person excluded a file, deleted it and published again. Every later check called it missing.

**Cause.** Removals were learnt from a new link, and an excluded file's removal changes none.

**Fix.** [Each link commits an amendment](../baselines.md) to the baseline. A person's request also names and accepts the recorded
files that are left out and have gone.

**Test.** `test_a_withdrawn_file_is_missed_until_a_person_accepts_its_removal` in `tests/client/test_baselines.py`.

**Cost.** A collection whose record has a withdrawn file is scanned at each request, from its cached hashes.

**Failed attempts.** None.
