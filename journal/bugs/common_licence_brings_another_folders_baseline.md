# A common licence gave a folder another's baseline

**Found by.** An independent tester of the operator's tools.

**How it showed.** `current` was pointed at the next year, and `verify` missed the last year's files there.

**Cause.** One file of the same name and size was taken as proof of a move.

**Fix.** The place must have most of the link's files, or little else.

**Test.** `test_a_common_licence_brings_no_baseline_through_a_symbolic_link` in `tests/client/test_baselines.py`.

**Cost.** None.

**Failed attempts.** None.
