# A relay with the wrong `--side` was told that it had moved

**Found by.** An independent checker of the promises.

**How it showed.** In a storm, a relay was set up again with a new home and the other `--side`, and was then cut off for 41 s. It
said "This relay has moved to a subnet of the other side", and advised only a new home folder, which alone would not have helped.

**Cause.** A relay that the directories cannot reach is listed as outbound-only, on the side that it asks for. The relay took any later
conflict of sides for a move.

**Fix.** The message names both causes, and says to correct or omit `--side` as well.

**Test.** `test_a_relay_that_never_moved_is_told_to_check_its_side_option` in `tests/directory/test_sides.py`.

**Cost.** None.

**Failed attempts.** None.
