# `verify` asked for a withdrawn and destroyed file to be restored

**Found by.** The independent review of a58953ad.

**How it showed.** A person excluded a file, deleted it and published again. Every later check called it missing.

**Cause.** Removals were learnt from a new link, and an excluded file's removal changes none.

**Fix.** The check says that the file had been excluded, and asks for `--accept` if its owner deleted it. Until then the check fails,
since the loss of a private master looks the same. Release 0.3.0 told the two apart by whether a person was at the terminal, which
[one inventory](../inventory.md) no longer guesses.

**Test.** `test_a_withdrawn_file_is_missed_until_a_person_accepts_its_removal` in `tests/client/test_baselines.py`.

**Cost.** One more command after a withdrawn file is destroyed.

**Failed attempts.** None was built. Dropping the entry at the next publication would let a nightly script hide that loss.
