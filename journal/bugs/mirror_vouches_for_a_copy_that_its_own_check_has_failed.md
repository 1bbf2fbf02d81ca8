# A mirror vouched for a copy that its own check had failed

**Found by.** A tester of the operator's tools.

**How it showed.** `list` said that the copy was damaged, and the publisher was told that it could switch off.

**Cause.** A check that started no repair never reached the mirror.

**Fix.** The mirror then opens that copy again, which reads it through. It mends rot, and stops serving a copy that somebody has
edited.

**Test.** `test_a_mirror_stops_vouching_for_a_copy_that_has_failed_its_check` in `tests/client/test_damaged_copies.py`.

**Cost.** A running mirror now mends rot that `verify --no-repair` has found, as it does any that it finds itself.

**Failed attempts.** None.
