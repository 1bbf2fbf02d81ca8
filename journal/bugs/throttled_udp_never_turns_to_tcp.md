# A reader whose UDP is throttled never turns to TCP

**Found by.** The independent review of a58953ad, as a lead.

**How it showed.** In the simulator, with two datagrams a second let through each way, TCP had not been used after 90 s. With
only the way out throttled, the download finished.

**Cause.** Any datagram that arrived, and any one answered probe, counted as proof that UDP works.

**Fix.** Proof is now a train of 32 probes (`node/udp_trial.py`). A guard or an authority that is asked three times, while fewer than ten
datagrams a second arrive, gets such a train. If two in a row answer some probes but fewer than eight, the reader turns to TCP. It turns back once
one answers sixteen. One hostile guard therefore cannot push a reader to TCP, and a neighbour is never tried because of another's silence, which
would tell it of that silence. With 1, 2 and 5 datagrams a second, a download of 600 kB finished after 39, 29 and 30 s.

**Test.** `test_a_reader_whose_udp_is_throttled_to_a_trickle_uses_tcp_for_as_long_as_that_lasts`, in `tests/directory/test_tcp_fallback.py`.

**Cost.** A dead guard may be sent 40 kB more every 20 s. The return to UDP takes about half a second longer. A throttle that passes over ten
datagrams a second is taken for a slow line. One that passes a burst of sixteen lets the reader return to UDP, and lose it again, every 30 s.

**Failed attempts.** None.
