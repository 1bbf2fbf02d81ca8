# A relay whose address changes stops serving TCP

**Found by.** The independent review of a58953ad.

**How it showed.** Readers without UDP could not reach it again.

**Cause.** Only the UDP socket is bound anew.

**Fix.** Every TCP listener on the lost address moves with the UDP socket.

**Test.** `test_listeners_follow_the_udp_socket_from_a_lost_address` in `tests/runtime/test_streams.py`.

**Cost.** None.

**Failed attempts.** None.
