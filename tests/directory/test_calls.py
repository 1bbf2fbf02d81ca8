"""Only a relay that strangers can call is listed as reachable."""

import pytest

from lab.rigs.directory import Federation, listing
from lanternfish.wire import sizes


@pytest.mark.parametrize("nat", ["firewall", "symmetric"])
def test_a_relay_that_hears_only_replies_is_never_listed_as_reachable(nat):
    federation = Federation()
    hidden = federation.relay(nat=nat)
    for _ in range(30):
        federation.periods(1)
        assert not listing(hidden, federation.a)
    assert all(listing(relay, federation.a) for relay in federation.relays if relay is not hidden)


def test_a_relay_that_loses_its_open_port_is_no_longer_listed_as_reachable():
    federation = Federation().settled()
    relay = federation.relays[0]
    relay.hide("firewall")
    for authority in federation.a, federation.b, federation.c:
        relay._map(authority.address, federation.sim.now)  # the router still knows these flows
    federation.sim.run_until(lambda: not listing(relay, federation.a), 40)
    for _ in range(20):
        federation.periods(1)
        assert not listing(relay, federation.a)


def test_a_flood_of_junk_does_not_make_a_relay_miss_its_calls():
    federation = Federation(relays=2).settled()
    relay, sim = federation.relays[0], federation.sim
    for _ in range(8000):
        for _ in range(10):
            sim.inject(sim.random.randbytes(sizes.CELL), ("99.0.0.1", 1), relay)
        sim.run(0.005)
        assert listing(relay, federation.a)
