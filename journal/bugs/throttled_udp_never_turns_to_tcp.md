# A reader whose UDP is throttled never turns to TCP

**Found by.** The independent review of a58953ad, as a lead.

**How it showed.** In the simulator, with two datagrams a second let through each way, TCP had not been used after 90 s. With
only the way out throttled, the download finished.

**Cause.** Any datagram that arrives, and any one answered probe, count as proof that UDP works.

**Fix.** Open.

**Test.** An expected failure in `tests/directory/test_tcp_fallback.py`.

**Cost.** None.

**Failed attempts.** A reader sent trains of probes to slow guards, and turned to TCP if two answered under a quarter. That worked on
real processes at one to eight datagrams a second. But overloaded relays ration their answers too. In the first 130 s of `overload`, 160
of 200 readers turned to TCP although their UDP was sound, and over a whole run the relays' processor time rose by about 80%. It was undone.
