# Filling the ring's stores hid collections

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `sim_full_ring_stores_hide_an_archive` and `sim_full_ring_stores_hide_a_seeder`, a stranger
without any link filled every store, outbid the honest slots for a few seconds, and left.

**Cause.** A full store took slots from each topic in turn, however old they were, and only original seeders ever bid.

**Fix.** A newcomer must outbid the newest of eight slots drawn at random, so a flood displaces mostly itself, however
it is spread over topics, and no slot is held for good. Any seeder that is refused makes a cheap bid if that could win.

**Test.** `tests/rendezvous/relay/test_services.py` and `tests/rendezvous/service/test_renewal.py`.

**Cost.** A slot takes a little more memory. A stranger who keeps
the stores full and goes on bidding can still displace slots that are newer than the stranger's own, until their
seeders next announce, which [they now do sooner](brief_floods_hide_a_large_archive.md#floods-of-whole-stores).
