# A late connection made a download request its first parcel again

**Found by.** A seeded test, whose timing [grants](../grants.md) had changed.

**How it showed.** With two seeders that pack differently, a download wasted 22% of its chunks, where the test allows 20%.

**Cause.** Each handshake asks for a share of the first parcel, in either form. A connection that opened after the parcel had fallen back to the
plain form allowed packing again. Its first chunk then caused another fall back, which cancelled every request and made it anew.

**Fix.** Such a share is cancelled. On 14 seeds the waste is now 10 to 15%.

**Test.** `test_seeders_that_pack_differently_waste_little_and_are_not_blamed` in `tests/swarm/test_packing.py`.
