"""Only a relay that strangers can call is listed as reachable."""

import pytest

from lab.rigs.directory import Federation, key_of, listing, secret
from lanternfish.crypto import PrivateKey
from lanternfish.directory import AuthoritySecret
from lanternfish.directory.calls import reachability_call_secret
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
            sim.inject(sim.random.randbytes(sizes.CELL_SIZE), ("99.0.0.1", 1), relay)
        sim.run(0.005)
        assert listing(relay, federation.a)


def calls_from(federation, name, relay, address, count):
    """The datagrams with which an authority calls that address in the relay's name."""
    authority = federation.machines[name]
    shared = reachability_call_secret(PrivateKey(AuthoritySecret(secret(name)).link_secret), key_of(relay))
    for _ in range(count):
        authority.node.authority.reachability.calls.call(address, shared, lambda now: None)
    datagrams = [datagram for datagram, _ in authority.host.fresh_port_outbox]
    authority.host.fresh_port_outbox.clear()
    return datagrams


@pytest.mark.parametrize("attacker", ["stranger", "eavesdropper", "authority"])
def test_a_flood_of_genuine_calls_does_not_make_a_relay_miss_the_others(attacker):
    federation = Federation(relays=2).settled()
    relay, sim, elsewhere = federation.relays[0], federation.sim, ("99.0.0.1", 1)
    authorities, address, count = {
        "stranger": ("abc", elsewhere, 3000),  # who knocks with the relay's key and its own address
        "eavesdropper": ("abc", relay.address, 2),
        "authority": ("c", relay.address, 3000),
    }[attacker]
    calls = [call for name in authorities for call in calls_from(federation, name, relay, address, count)]
    for _ in range(8000):
        for call in sim.random.choices(calls, k=10):
            sim.inject(call, elsewhere, relay)
        sim.run(0.005)
        assert listing(relay, federation.a)
