# A gateway hangs after a correction

**Found by.** The independent review of a58953ad.

**How it showed.** For up to an hour, it answered 200 for the ended link, and sent nothing.

**Cause.** It updates catalogues only hourly, and waits for a piece without end.

**Fix.** A gateway keeps a lookup open for each offered catalogue, as a mirror does, and ring relays pass a new pointer on at
once. A request that waits ends when its link is no longer offered. The status waits for the first piece, and is 503 if nothing
arrives for 30 s.

**Test.** `test_a_gateway_follows_a_correction_within_a_minute` and the three after it, in `tests/daemon/test_reading_room.py`.
`test_a_file_that_cannot_begin_is_an_error_and_one_that_cannot_go_on_is_cut_short` in `tests/daemon/test_gateway_server.py`.

**Cost.** Three circuits for each of up to 24 catalogues, each polled every 15 s, so an idle gateway stays linked to its guards.
More catalogues take turns of 20 s, and beyond 48 a correction can take over a minute. A visitor whose seeder is away at the
start of a file must ask again.

**Failed attempts.** None. Two designs were rejected unbuilt. An update at a stall would tell relays which catalogue lists what
is being read. An update every 30 s would build three circuits each time.
