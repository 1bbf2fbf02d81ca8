import copy
import itertools
from collections import Counter
from types import SimpleNamespace

import pytest

from lab import MBIT
from lab.rigs.link import LinkCircuitEnd, LinkTestbed
from lanternfish.crypto import hybrid
from lanternfish.link import CellKind, Links
from lanternfish.link.encrypted import handshake, incoming_links, late_arrivals, probe
from lanternfish.link.encrypted.outgoing import OutgoingLink
from lanternfish.link.sources import AllowancePerSource, SharedRation, netblock_of, subnet_of
from lanternfish.wire import sizes
from tests.open_bugs import open_bug


def test_ipv6_addresses_are_counted_by_subscriber():
    assert netblock_of(("2001:db8::1", 1)) == netblock_of(("2001:db8::ffff:2", 2))
    assert netblock_of(("2001:db8::1", 1)) == netblock_of(("2001:db8:0:ffff::1", 1))
    assert netblock_of(("2001:db8::1", 1)) != netblock_of(("2001:db8:1::1", 1))
    assert netblock_of(("::ffff:192.0.2.1", 1)) == netblock_of(("192.0.2.1", 2))


@pytest.mark.parametrize("flooders", [1, 3, 20])
def test_a_ration_serves_a_modest_source_during_a_flood_and_everybody_after_it(flooders):
    ration, served = SharedRation(64), Counter()
    for tick in range(4000):
        for number in range(flooders):
            served["flood"] += ration.try_take(f"flooder {number}", 100, tick / 200)
        if tick >= 200 and tick % 200 == 0:
            served["modest"] += ration.try_take("modest", 100, tick / 200)
    assert served["modest"] == 19
    assert 1900 < served.total() <= 2064
    assert all(ration.try_take("flooder 0", 100, 25) for _ in range(32))


class Stranger:
    """Opens many links to a relay from addresses of its choice, all of which it can receive at."""

    def __init__(self, rig, relay):
        self.rig, self.relay, self.tables = rig, relay, {}
        self.machine = rig.user()
        rig.taps.append(self._carry)

    def open(self, address):
        host = copy.copy(self.machine.host)
        host.outbox = SimpleNamespace(append=lambda sent: self.rig.inject(sent[0], address, self.relay))
        if address not in self.tables:
            self.tables[address] = Links(host, ceiling=100 * MBIT)
            self.tables[address].remove = lambda link: None
        end = LinkCircuitEnd(
            OutgoingLink(self.tables[address], self.relay.address, self.relay.key.public, self.rig.now)
        )
        end.flow_queue.push(CellKind.CREATE, b"", self.rig.now)
        return end

    def _carry(self, sender, to, datagram, now):
        if to in self.tables:
            self.rig.after(0.05, lambda: self.tables[to].receive(datagram, self.relay.address, self.rig.now))


def newcomer(rig, relay):
    end = rig.circuit(rig.user(), relay)
    end.flow_queue.push(CellKind.CREATE, b"", rig.now)
    return end


LISTED = "30.0.0.1", 7400
HOARDERS = {
    "a listed relay": lambda number: LISTED,
    "one IPv6 subscriber": lambda number: (f"2600:1:2:{number:x}::1", 7000),
    "four IPv4 addresses": lambda number: (f"30.0.1.{number % 4}", 7000 + number),
    "many IPv4 addresses of one provider": lambda number: (f"30.7.{number}.1", 7000),
    "many IPv6 subscribers of one provider": lambda number: (f"2600:1:{number + 1:x}::1", 7000),
}


@pytest.mark.parametrize("hoarder", HOARDERS)
def test_in_a_full_link_table_the_largest_holder_gives_way_and_cannot_grow_back(monkeypatch, hoarder):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 40)
    rig = LinkTestbed()
    relay = rig.relay(100)
    relay.node.links.is_relay, relay.node.links.protects_relay_links = LISTED.__eq__, True
    stranger, numbers = Stranger(rig, relay), itertools.count()

    def hoard(count):
        for _ in range(count):
            stranger.open(HOARDERS[hoarder](next(numbers)))
            rig.run(0.3)

    honest = [newcomer(rig, relay)]
    hoard(50)
    assert len(relay.node.links._incoming) == 40
    without_circuit = rig.user().node.links.connect(relay.address, relay.key.public, rig.now)
    for _ in range(10):
        honest.append(newcomer(rig, relay))
        hoard(2)
    assert all(end.cells and not end.lost_at for end in honest) and without_circuit.is_open


def test_a_listed_relay_gets_no_more_links_than_anybody_else(monkeypatch):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS_PER_NETBLOCK", 3)
    rig = LinkTestbed()
    relay = rig.relay(100)
    relay.node.links.is_relay = LISTED.__eq__
    stranger = Stranger(rig, relay)
    for _ in range(6):
        stranger.open(LISTED)
        rig.run(1)
    assert len(relay.node.links._incoming) == 3


@pytest.mark.parametrize("returns_cookie", [True, False])
def test_one_source_cannot_use_up_the_answers_to_handshakes(returns_cookie):
    rig = LinkTestbed()
    relay = rig.relay(5)
    relay.node.links.is_relay, relay.host.load = LISTED.__eq__, 1  # Under load, everybody needs a cookie.
    message = hybrid.Initiator(relay.key.public, handshake.LINK_NOISE_PROLOGUE, rig.random).message
    cookie = relay.node.links._acceptor._cookie(LISTED, 0) if returns_cookie else b""
    hello = handshake.pad_to_cell_size(
        handshake.encode_link_hello(relay.key.public, message, cookie), rig.random
    )

    def flood():
        rig.inject(hello, LISTED, relay)
        rig.after(0.0003, flood)

    flood()
    rig.run(2)
    for _ in range(5):
        end = newcomer(rig, relay)
        rig.run(0.7)
        assert end.cells


@pytest.mark.parametrize("sends_probes", [False, True])
def test_one_source_cannot_use_up_the_resets_that_announce_a_restart(sends_probes):
    rig = LinkTestbed()
    relay, user = rig.relay(5), rig.user()
    junk = probe.encode_mtu_probe(relay.key.public, bytes(24)) if sends_probes else bytes(sizes.CELL_SIZE)

    def flood():
        rig.inject(junk, ("30.0.0.9", 7000), relay)
        rig.after(0.001, flood)

    flood()
    for _ in range(5):
        end = rig.circuit(user, relay)
        end.flow_queue.push(CellKind.CREATE, b"", rig.now)
        rig.run(6)
        relay.restart()
        rig.run(1)
        end.flow_queue.push(CellKind.DATA, b"", rig.now)
        rig.run(0.3)
        assert end.cells and end.lost_at


def test_an_allowance_belongs_to_one_source_and_is_forgotten_once_it_is_whole():
    allowance = AllowancePerSource(4, 0.5, 100)
    assert [sum(allowance.try_take(source, 0) for _ in range(9)) for source in "ab"] == [4, 4]
    assert sum(allowance.try_take("a", 4) for _ in range(9)) == 2
    assert allowance.try_take("c", 20) and list(allowance._full_at) == ["c"]


def test_a_newcomer_gets_a_link_although_each_is_held_by_another_source(monkeypatch):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 10)
    rig = LinkTestbed()
    stranger = Stranger(rig, relay := rig.relay(100))
    for number in range(10):
        stranger.open((f"30.0.1.{number}", 7000))
    rig.run(2)
    end = newcomer(rig, relay)
    rig.run(5)
    assert end.cells


def test_a_newcomer_replaces_an_idle_link_although_hundreds_of_relays_links_are_older(monkeypatch):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 400)
    rig = LinkTestbed()
    stranger = Stranger(rig, relay := rig.relay(100))
    table = relay.node.links
    listed = [(f"{30 + number // 100}.{number % 100}.0.1", 7000) for number in range(300)]
    table.is_relay, table.protects_relay_links = set(listed).__contains__, True
    for address in listed + [(f"40.{number}.0.1", 7000) for number in range(100)]:
        stranger.open(address)
        rig.run(0.02)
    rig.run(1)
    for link in table._incoming:
        link.circuits.clear()
    rig.run(15)
    assert len(table._incoming) == 400
    end = newcomer(rig, relay)
    rig.run(5)
    assert end.cells and {link.address for link in table._incoming} >= set(listed)


def test_a_user_gets_a_link_although_a_neighbour_in_the_same_source_holds_them_all(monkeypatch):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS_PER_NETBLOCK", 3)
    rig = LinkTestbed()
    provider = Stranger(rig, rig.relay(100))
    for port in range(3):
        provider.open(("2600:1:2:100::1", 7000 + port))
    rig.run(2)
    end = provider.open(("2600:1:2:200::1", 7000))
    rig.run(5)
    assert end.cells


def test_subnets_are_those_of_providers():
    def subnet(ip, testing=False):
        return subnet_of(netblock_of((ip, 1), testing))

    assert subnet("30.1.2.3") == subnet("::ffff:30.1.9.9") != subnet("30.2.2.3")
    assert subnet("2600:1:2::1") == subnet("2600:1:ffff::1") != subnet("2600:2:2::1")
    assert subnet("127.0.0.1", testing=True) != subnet("127.0.0.2", testing=True)


@pytest.mark.parametrize(
    "hoarder",
    [lambda number: f"2600:1:2:{0x100 + number:x}::1", lambda number: f"2600:1:2:201::{number + 1:x}"],
    ids=["from another /56", "from another /64"],
)
def test_a_household_that_holds_a_sources_links_cannot_take_back_those_of_its_neighbours(
    monkeypatch, hoarder
):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS_PER_NETBLOCK", 6)
    rig = LinkTestbed()
    provider, honest = Stranger(rig, relay := rig.relay(100)), []
    for number in range(16):
        provider.open((hoarder(number), 7000))
        if number in (7, 10):
            honest.append(provider.open(("2600:1:2:200::1", 7000 + number)))
        rig.run(1)
    held = [link.address[0] for link in relay.node.links._incoming]
    assert all(end.cells for end in honest) and (len(held), held.count("2600:1:2:200::1")) == (6, 2)
    for link in list(relay.node.links._incoming):
        link.close(rig.now)
    assert not relay.node.links._incoming._links_per_subnet


@pytest.mark.parametrize(
    ("limit", "address"),
    [
        ("MAX_INCOMING_LINKS", lambda number: (f"30.{number}.0.1", 7000)),
        pytest.param(
            "MAX_INCOMING_LINKS_PER_NETBLOCK",
            lambda number: ("30.0.0.1", 7000 + number),
            marks=open_bug("sim_one_relay_fills_link_table"),
        ),
    ],
    ids=["one link in each subnet", "behind the same IPv4 address"],
)
def test_a_newcomer_gets_a_link_although_nothing_sets_the_holders_apart(monkeypatch, limit, address):
    monkeypatch.setattr(incoming_links, limit, 10)
    rig = LinkTestbed()
    everybody = Stranger(rig, rig.relay(100))
    for number in range(10):
        everybody.open(address(number))
    rig.run(2)
    end = everybody.open(address(10))
    rig.run(5)
    assert end.cells


def addresses_with_links(relay):
    return Counter(link.address[0] for link in relay.node.links._incoming)


@pytest.mark.parametrize("is_listed", [False, True], ids=["a stranger", "a listed relay"])
def test_a_source_that_holds_links_cannot_take_the_only_link_of_a_user_in_a_large_subnet(
    monkeypatch, is_listed
):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 10)
    rig = LinkTestbed()
    everybody = Stranger(rig, relay := rig.relay(100))
    relay.node.links.is_relay = lambda address: is_listed and address == LISTED
    for address in [LISTED, ("30.7.0.1", 7000), ("30.7.0.2", 7000)] * 3 + [("30.7.9.9", 7000), LISTED]:
        everybody.open(address)
        rig.run(1)
    assert addresses_with_links(relay) == {LISTED[0]: 3, "30.7.0.1": 3, "30.7.0.2": 3, "30.7.9.9": 1}


def test_a_botnet_in_many_subnets_cannot_take_the_links_of_a_large_subnets_users(monkeypatch):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 20)
    rig = LinkTestbed()
    everybody = Stranger(rig, relay := rig.relay(100))
    users = [f"30.7.{number}.1" for number in range(10)]
    for address in users + [f"31.{number}.0.1" for number in range(20)]:
        everybody.open((address, 7000))
        rig.run(1)
    assert set(users) <= addresses_with_links(relay).keys()


def flood_from_new_subnets(monkeypatch, seconds):
    """Twenty users have half of a table, and a stranger then opens four links a second from new subnets."""
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 40)
    monkeypatch.setattr(late_arrivals, "ENDED_TURNS_BURST", 2)
    monkeypatch.setattr(incoming_links, "RECENTLY_HEARD_S", 1000)
    rig = LinkTestbed()
    everybody = Stranger(rig, relay := rig.relay(100))
    users = [f"30.{number // 10}.{number}.1" for number in range(20)]
    for address in users + [f"31.{number}.0.1" for number in range(4 * seconds)]:
        everybody.open((address, 7000))
        rig.run(0.25)
    return everybody, relay, users


def test_a_flood_displaces_no_earlier_user_and_leaves_each_late_arrival_its_turn(monkeypatch):
    _, relay, users = flood_from_new_subnets(monkeypatch, 60)
    held = addresses_with_links(relay).keys()
    assert set(users) <= held
    assert 8 <= sum(f"31.{number}.0.1" in held for number in range(20)) <= 12


@open_bug("sim_one_relay_fills_link_table")
def test_newcomers_get_links_at_once_while_a_flood_from_new_subnets_goes_on(monkeypatch):
    everybody, relay, _ = flood_from_new_subnets(monkeypatch, 15)
    newcomers = [f"32.{number}.0.1" for number in range(5)]
    for address in newcomers:
        everybody.open((address, 7000))
    everybody.rig.run(5)
    assert set(newcomers) <= addresses_with_links(relay).keys()


def test_a_protected_link_does_not_shield_the_rest_of_its_subnet(monkeypatch):
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 10)
    rig = LinkTestbed()
    provider = Stranger(rig, relay := rig.relay(100))
    for number in range(10):
        provider.open((f"30.7.{number}.1", 7000))
        rig.run(1)
    table = relay.node.links
    latest = list(table._incoming)[-1]
    table.standing[latest.neighbour_key], table.is_outbound_relay = latest, lambda key: True
    provider.open(("31.0.0.1", 7000))
    rig.run(2)
    assert {"31.0.0.1", latest.address[0]} <= addresses_with_links(relay).keys()


def test_a_household_cannot_spend_the_handshakes_of_its_neighbours():
    def admitted(flooding_households):
        acceptor, counts = LinkTestbed().relay(100).node.links._acceptor, Counter()
        for tick in range(1000):
            flooder = f"2600:1:2:{1 + tick % flooding_households:x}{tick % 256:02x}::1", 7000
            counts["flood"] += acceptor._admits_proven(flooder, tick / 100)
            if tick % 100 == 99:
                counts["neighbour"] += acceptor._admits_proven(("2600:1:2::1", 7000), tick / 100)
        return counts

    one, many = admitted(1), admitted(255)
    assert one["neighbour"] == 10 and one["flood"] <= 16 + 4 * 10 and many["flood"] <= 2 * (16 + 4 * 10)
