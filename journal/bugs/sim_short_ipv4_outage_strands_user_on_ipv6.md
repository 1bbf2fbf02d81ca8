# A short loss of IPv4 left a user on IPv6 for good

**Found by.** The independent review of e2e0ed49.

**How it showed.** The authorities had IPv6 addresses and the relays had none. A reader lost IPv4 for two minutes, and
its download had not finished three hours later.

**Cause.** A user tried both IP versions only after a round without answers, and the authorities kept answering on IPv6.

**Fix.** A user who is on IPv6 asks each of its sources at its IPv4 address too, and returns to IPv4 when one answers
there. Without any IPv6 guard, it does so every minute.

**Test.** `test_a_reader_who_turned_to_ipv6_goes_on_trying_ipv4`.

**Cost.** A user who has only IPv6 asks all its guards in each round, instead of one, and sends a few handshakes that go
nowhere. A guard can see both of a user's addresses.
