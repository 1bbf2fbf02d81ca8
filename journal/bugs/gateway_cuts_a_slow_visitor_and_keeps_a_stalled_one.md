# A gateway cuts off a slow visitor, and keeps a stalled one

**Found by.** The independent review of a58953ad.

**How it showed.** A visitor at 6 kB/s lost its file after two minutes.

**Cause.** One write is timed, which ends only when megabytes have drained. Its timeout then closes the connection without
aborting it.

**Fix.** No write is timed. The kernel may hold only 16 KiB that is unsent, so the rest stays where it can be seen. A connection
whose backlog has not changed for two minutes is reset, whether or not its request has ended.

**Test.** `test_a_slow_visitor_is_kept` and `test_a_stalled_visitors_connection_is_reset` in
`tests/daemon/test_gateway_server.py`.

**Cost.** None.

**Failed attempts.** None.
