# `publish --keep --without` was refused when it was started again

**Found by.** An independent tester of the clients.

**How it showed.** After a kill, the archive stayed offline.

**Cause.** A path that the last edition lacked was taken for a typing mistake.

**Fix.** A retired collection's path is accepted. So is a former path, if the request names any folder, as a move does.

**Test.** `test_a_takedown_or_a_move_can_be_asked_for_again` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.
