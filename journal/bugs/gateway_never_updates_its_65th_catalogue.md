# A gateway never updated its 65th catalogue

**Found by.** An independent tester of the clients.

**How it showed.** It went on offering a collection that this catalogue had withdrawn.

**Cause.** The list of catalogues to update was silently cut to its first 64.

**Fix.** Catalogues wait in one queue for their turn, which also replaces the separate wait of an unconfirmed home.

**Test.** `test_catalogues_beyond_the_limit_on_updates_get_their_turn` in `tests/daemon/test_reading_room.py`.

**Cost.** None.

**Failed attempts.** None.
