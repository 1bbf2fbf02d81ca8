# A reader whose UDP is throttled never turns to TCP

**Found by.** The independent review of a58953ad, as a lead.

**How it showed.** In the simulator, with two datagrams a second let through each way, TCP had not been used after 90 s. With
only the way out throttled, the download finished.

**Cause.** Any datagram that arrives, and any one answered probe, count as proof that UDP works.

**Fix.** Open. Probes could go in bursts, most of which must be answered, and a link that loses nearly everything could count as
silent.

**Test.** An expected failure in `tests/directory/test_tcp_fallback.py`.

**Cost.** None.

**Failed attempts.** None.
