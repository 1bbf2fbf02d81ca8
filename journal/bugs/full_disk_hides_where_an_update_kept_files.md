# On a full disk, an update did not say where it had kept files

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** The disk ran out of inodes while 200 complete files of an unfinished edition moved to `replaced`. Some moved, some did
not, and the command mentioned none.

**Cause.** The files moved one by one, each into new folders, and the task suppressed the error together with the report.

**Fix.** The rest of the draft is deleted first, and what remains moves in one rename. If that fails, `set_aside` names the draft and the
error, and the next `get` tries again. A download's `notice` keeps both of an update's places.

**Test.** `test_last_copies_are_set_aside_in_the_room_that_the_rest_of_their_draft_took` in `tests/store/test_unfinished_editions.py`, and
`tests/client/test_discarding.py`.

**Cost.** None.

**Failed attempts.** None was built. Waiting out the error was rejected, since one bad sector in an old draft would keep a saved edition
from ever being reported.
