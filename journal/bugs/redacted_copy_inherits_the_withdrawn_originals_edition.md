# A redacted copy inherited its original's allowed edition

**Found by.** A tester of the fix for moved folders.

**How it showed.** In `redacted_copy_inherits_the_withdrawn_originals_edition`, mirrors went on serving the removed file.

**Cause.** A copy was matched like a move.

**Fix.** A copy with another link, whose original is still there, inherits no allowance. The publication says so.

**Test.** `test_a_redacted_copy_does_not_inherit_its_originals_allowed_edition` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
