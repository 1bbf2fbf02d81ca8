"""Relays that nobody can call, and relays whose address changes."""

from collections import Counter
from dataclasses import replace
from random import Random
from statistics import quantiles
from unittest.mock import Mock

import pytest

from lab import MBIT, Weather
from lab.rigs.directory import Federation, directory_client, fake_outbound_relay, fake_relay, key_of, listing
from lab.rigs.onion import CircuitAttempt
from lab.rigs.rendezvous import Downloader, SimulatedUser
from lab.weather import ROUGH
from lab.world import Original, World
from lanternfish.crypto import PrivateKey
from lanternfish.directory import RelayList, Side, relay_id
from lanternfish.directory.anchors import TARGET_ANCHOR_GUARDS_PER_RELAY, AnchorGuardAssignment
from lanternfish.directory.client.outbound_middles import OutboundMiddles
from lanternfish.directory.client.weights import MIDDLE_TRAFFIC_FRACTION
from lanternfish.directory.enrolment import as_outbound_only
from lanternfish.directory.identities import encode_identity_message
from lanternfish.directory.messages import MessageType
from lanternfish.directory.periods import MINUTE, PRODUCTION_TIMINGS
from lanternfish.directory.relays import SUBNET_EXTENSION_TYPE
from lanternfish.directory.versions import ProtocolVersionRange
from lanternfish.link.encrypted import incoming_links
from lanternfish.link.encrypted.outgoing import OutgoingLink
from lanternfish.node.relay import RelayNode
from lanternfish.onion.circuits import LEVELLED_RTT_S
from lanternfish.relay.admission import PER_RELAY_CIRCUIT_LIMITS
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.rendezvous.client import RendezvousCircuit
from lanternfish.rendezvous.messages import ServiceRequest

TALK = Original.make("talk", [2_000_000])


def outbound_listing(relay, seen_by):
    listed = directory_client(seen_by).current
    found = listed and listed.get_reachable_or_outbound(relay_id(key_of(relay)))
    return found if found and found.outbound_only else None


def hops(relay):
    return list(relay.node.circuit_table._admission.hops)


def admitted(relay):
    return relay.node.circuit_table.status()["circuits_admitted"]


def world_with_outbound_relays(nat="symmetric"):
    world = World(1, ROUGH, relays=10)
    hidden = [world.relay(nat=nat) for _ in range(3)]
    world.seeder(TALK, up=2 * MBIT)
    world.settle()
    return world, hidden


def behind_a_router(federation, side=None, listen=("192.168.1.5", 7000)):
    """A relay that knows only its private address. Its router forwards the port unless it is hidden."""
    machine = federation.relay()

    def make(host, now):
        key = PrivateKey(machine.memory["identity"])
        return RelayNode(host, federation.network, key, listen, 2 * MBIT, side, now)

    machine.start(make)
    return machine


@pytest.mark.parametrize("nat", ["firewall", "symmetric"])
def test_a_relay_that_nobody_can_call_says_so_and_serves_only_as_a_downloaders_middle(nat):
    world, hidden = world_with_outbound_relays(nat)
    for relay in hidden:
        [told] = relay.reported("reach")
        assert told["outbound_only"] and "forward UDP port 7000" in told["message"]
    assert not any(map(admitted, hidden))  # although the seeder has announced itself

    reader, paths = world.downloader(TALK), []
    circuits = reader.machine.node.circuit_manager(Side.DOWNLOAD)
    build = circuits.build
    circuits.build = lambda path, request, *rest, **more: (
        paths.append((path, request[0])) or build(path, request, *rest, **more)
    )
    users = {user.address for user in world.users}
    senders = set()
    world.sim.taps.append(lambda sender, to, *_: senders.add(sender) if to in users else None)
    world.sim.run_until(lambda: reader.saved_at, 120)
    assert sum(relay.up.bytes for relay in hidden) > 1_000_000
    assert senders.isdisjoint(hidden)
    through = [(path, request) for path, request in paths if any(relay.outbound_only for relay in path)]
    assert {(path[0].outbound_only, path[2].outbound_only, request) for path, request in through} == {
        (False, False, ServiceRequest.WAIT)
    }


def test_a_seeder_does_not_know_an_outbound_relay_as_a_rendezvous_point_and_its_guards_are_no_anchors():
    world, hidden = world_with_outbound_relays()
    world.sim.run(10)  # for the seeder to get the newest list
    [seeder] = world.users
    paths = seeder.node.circuit_manager(Side.SEED).paths
    assert all(outbound_listing(relay, seeder) for relay in hidden)
    assert not any(paths.reachable_relay_by_id(relay_id(key_of(relay))) for relay in hidden)
    anchors = {relay.address for relay in world.relays if relay.node.links.standing}
    assert anchors and anchors.isdisjoint(guard.address for guard in paths.refresh_guards(world.sim.now))


def test_an_anchor_extends_to_an_outbound_relay_only_as_a_circuits_first_hop():
    world, hidden = world_with_outbound_relays()
    user = Downloader(world)
    world.sim.run_until(lambda: outbound_listing(hidden[0], user.machine))
    outbound = outbound_listing(hidden[0], user.machine)
    listed = {relay.address: relay for relay in directory_client(user.machine).current.relays}
    anchor = next(
        listed[relay.address] for relay in world.relays if outbound.key in relay.node.links.standing
    )
    other = next(relay for relay in listed.values() if relay is not anchor)
    for path, expected in ([other, anchor, outbound], 0), ([anchor, outbound, other], 1):
        attempt = CircuitAttempt(user.circuits, path, b"", world.sim.now)
        world.sim.run_until(lambda attempt=attempt: attempt.took, 10)
        assert admitted(hidden[0]) == expected


def test_a_last_hop_gives_an_outbound_relay_the_ration_of_a_relay():
    world, _ = world_with_outbound_relays()
    reader = world.downloader(TALK)
    world.sim.run_until(lambda: reader.verified, 60)
    rations = [
        source.limits
        for relay in world.relays
        for hop, source in relay.node.circuit_table._admission.hops.items()
        if hop._link.neighbour_key and not isinstance(hop, ForwardingHop)
    ]
    assert rations and set(rations) == {PER_RELAY_CIRCUIT_LIMITS}


def test_after_an_address_change_an_outbound_relay_carries_cells_within_a_minute():
    world, hidden = world_with_outbound_relays()
    world.sim.run(40)
    for relay in hidden:
        relay.change_address()
    world.sim.run(45)
    reader = world.downloader(TALK)
    world.sim.run(15)
    assert reader.verified and any(hops(relay) for relay in hidden)
    assert all(relay.node.status(world.sim.now)["registration"]["anchors"] == 5 for relay in hidden)


def test_an_anchor_that_restarts_has_its_standing_links_again_within_a_minute():
    federation = Federation()
    hidden = federation.relay(nat="symmetric")
    federation.settled().sim.run(100)
    anchor = federation.relays[0]
    assert key_of(hidden) in anchor.node.links.standing
    anchor.restart()
    federation.sim.run_until(lambda: key_of(hidden) in anchor.node.links.standing, 60)


def test_nobody_else_can_take_the_place_of_an_outbound_relay():
    federation = Federation(weather=Weather(rtt=0.1))
    hidden = federation.relay(nat="firewall")
    federation.settled()
    anchor, other_anchor, sim = federation.relays[0], federation.relays[2], federation.sim
    genuine = anchor.node.links.standing[key_of(hidden)]
    seen_by_other = encode_identity_message(PrivateKey(hidden.memory["identity"]), key_of(other_anchor), True)
    link = other_anchor.node.links.connect(anchor.address, key_of(anchor), sim.now)
    link.send_message(MessageType.IDENTITY, seen_by_other, sim.now)
    sim.run(2)
    assert anchor.node.links.standing[key_of(hidden)] is genuine
    assert anchor.host.drops["malformed identity"] == 1


def test_a_relay_follows_its_port_as_that_is_opened_and_closed():
    federation = Federation()
    relay = federation.relay(nat="firewall")
    federation.settled()
    relay.hide("")
    federation.sim.run_until(lambda: listing(relay, federation.a), 40)
    federation.periods(4)
    assert relay.node.status(federation.sim.now)["registration"]["anchors"] == 0
    relay.hide("firewall")
    federation.sim.run_until(lambda: outbound_listing(relay, federation.a), 90)
    federation.periods(4)
    assert [event["outbound_only"] for event in relay.reported("reach")] == [True, False, True]


def test_an_outbound_relay_withdraws_and_then_spends_nothing_on_its_links():
    federation = Federation()
    relay = federation.relay(nat="symmetric")
    federation.settled()
    relay.node.begin_graceful_shutdown(federation.sim.now)
    federation.sim.run_until(lambda: not outbound_listing(relay, federation.a), 9)
    federation.sim.run(10)
    contacted = set()
    federation.sim.taps.append(lambda sender, to, *_: contacted.add(to) if sender is relay else None)
    federation.sim.run(60)
    assert contacted.isdisjoint(other.address for other in federation.relays)


@pytest.mark.parametrize("listen", [("192.168.1.5", 7000), ("0.0.0.0", 7000)])
def test_a_relay_behind_a_router_learns_its_public_address(listen):
    federation = Federation()
    relay = behind_a_router(federation, listen=listen)
    federation.settled()
    assert listing(relay, federation.a).address == relay.address and not relay.reported("reach")


@pytest.mark.parametrize("listen", [("192.168.1.5", 7000), ("0.0.0.0", 7000)])
def test_a_relay_that_too_few_directories_can_tell_its_address_blames_the_directories(listen):
    federation = Federation()
    relay = behind_a_router(federation, listen=listen)
    federation.settled()
    federation.b.kill()
    federation.c.kill()
    relay.restart()
    federation.sim.run(MINUTE)
    assert "too few directories" in relay.reported("waiting")[-1]["cause"]
    assert relay.node.status(federation.sim.now)["registration"]["listed"]


def test_one_authority_cannot_move_a_relay_or_make_it_outbound_only():
    federation = Federation(relays=0)
    relay = federation.relay()

    def lie(link, body, now):
        link.send_message(MessageType.RULING, b"\2" + body[32:] + b"\0\x63\0\0\1\0\1", now)

    federation.a.node.links.message_handlers[MessageType.KNOCK] = lie
    federation.settled().periods(10)
    assert listing(relay, federation.b).address == relay.address and not relay.reported("reach")


def test_a_real_network_relists_relays_that_move_and_limits_those_that_share_an_address():
    federation = Federation(relays=2, testing=False)
    sim, a = federation.sim, federation.a
    moves, defects = federation.relays
    seed_side = federation.relay(side=Side.SEED, address=("50.0.0.1", 7000))
    download_side = federation.relay(side=Side.DOWNLOAD, address=("51.0.0.1", 7000))
    crowd = [federation.relay(nat="firewall", address=("50.0.9.9", 7000 + port)) for port in range(3)]
    sim.run(30 * MINUTE)
    listed = [relay for relay in crowd if outbound_listing(relay, a)]
    assert [outbound_listing(relay, a).extensions[SUBNET_EXTENSION_TYPE] for relay in listed] == [
        bytes([50, 0])
    ] * 2
    assert listing(seed_side, a) and listing(download_side, a)

    before = listing(moves, a)
    moves.change_address()
    defects._move(("51.0.7.7", 7000))  # from the seed side into a subnet of the download side
    sim.run(2 * PRODUCTION_TIMINGS.consensus)
    assert before.stable and listing(moves, a) == replace(before, address=moves.address)
    assert outbound_listing(defects, a) and "other side" in defects.reported("reach")[-1]["message"]


@pytest.mark.parametrize("seed", range(3))
def test_a_young_relay_is_relisted_within_two_periods_whenever_in_a_period_it_moves(seed):
    federation = Federation(seed, relays=10, testing=False).settled(30 * MINUTE)
    sim, moved_at, took = federation.sim, {}, {}
    for minute in range(30):
        if minute < len(federation.relays):
            federation.relays[minute].change_address()
            moved_at[federation.relays[minute]] = sim.now
        sim.run(MINUTE)
        for relay, then in moved_at.items():
            if (listed := listing(relay, federation.a)) and listed.address == relay.address:
                took.setdefault(relay, sim.now - then)
    assert len(took) == 10 and max(took.values()) <= 2 * PRODUCTION_TIMINGS.consensus - 2 * MINUTE


def test_anchors_are_few_and_a_relay_holds_all_that_an_older_list_names():
    reachable = [fake_relay(number, capacity=(5 + number % 40) * MBIT) for number in range(3000)]
    outbound = [as_outbound_only(fake_relay(number)) for number in range(3000, 3050)]
    older, newer = (
        AnchorGuardAssignment(RelayList(0, relays + outbound)) for relays in (reachable[150:], reachable)
    )
    held = {relay.id: newer.guards_for_relay(relay.id) for relay in outbound}
    assert (
        TARGET_ANCHOR_GUARDS_PER_RELAY
        < sum(map(len, held.values())) / len(held)
        < 1.2 * TARGET_ANCHOR_GUARDS_PER_RELAY
    )
    assert {guard.side for guards in held.values() for guard in guards} == {Side.DOWNLOAD}
    assert all(
        guard in held[relay.id] for guard in reachable[150:] for relay in older.relays_anchored_at(guard)
    )


def test_a_guard_of_another_protocol_is_nobodys_anchor():
    old = fake_relay(0, Side.DOWNLOAD, protocols=ProtocolVersionRange(1, 1))
    outbound = as_outbound_only(fake_relay(1))
    anchors = AnchorGuardAssignment(RelayList(0, [old, fake_relay(2, Side.DOWNLOAD), outbound]))
    assert not anchors.relays_anchored_at(old) and old not in anchors.guards_for_relay(outbound.id)


@pytest.mark.parametrize("trick", ["a broken description", "answers without hearing"])
def test_an_outbound_relay_cannot_hide_that_it_has_left_its_address(trick):
    federation = Federation(weather=Weather(rtt=0.1))
    relay = federation.relay(nat="firewall")
    sim, publisher = federation.settled().sim, relay.node.publisher
    if trick == "a broken description":
        publisher._outbound_description = b"\xff"
    else:
        relay.node.links.message_handlers[MessageType.PROBE] = lambda *_: None
    for _ in range(60):
        for contact in publisher._all_contacts():
            publisher._describe(contact.probe_link, sim.now, bytes(8))
        sim.run(0.5)
    assert not outbound_listing(relay, federation.a)


def test_a_downloader_passes_over_an_outbound_relay_whose_subnet_is_not_agreed():
    guard, last, placed = fake_relay(0, Side.DOWNLOAD), fake_relay(1), fake_outbound_relay(2)
    middles = OutboundMiddles(RelayList(0, [guard, last, placed, as_outbound_only(fake_relay(3))]))
    assert {middles.draw(guard, last, Random(seed), lambda _: 1) for seed in range(100)} == {placed, None}


def test_a_slow_outbound_relay_that_is_alone_at_its_anchors_gets_only_what_it_can_carry():
    guards = [fake_relay(number, Side.DOWNLOAD) for number in range(1000)]
    slow, last, random = fake_outbound_relay(2000, capacity=2 * MBIT), fake_relay(2001), Random(1)
    others = [fake_outbound_relay(number, capacity=100 * MBIT) for number in range(3000, 3010)]
    middles = OutboundMiddles(RelayList(0, [*guards, slow, *others]))
    drawn = [middles.draw(guard, last, random, lambda _: 1) for guard in guards * 100]
    due = len(drawn) * 2 / (20 * 1000 + 100 * 10) / MIDDLE_TRAFFIC_FRACTION
    assert due / 2 < drawn.count(slow) < due * 2


def test_newcomers_do_not_push_out_the_standing_links_of_a_listed_relay(monkeypatch):
    federation = Federation()
    relay = federation.relay(nat="firewall")
    sim, tables = federation.settled().sim, [federation.a.node.links, federation.relays[0].node.links]
    sim.run(20)
    before = [table.standing[key_of(relay)] for table in tables]
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 8)
    for _ in range(20):
        newcomer = federation.user()
        newcomer.node.links.connect(federation.relays[0].address, key_of(federation.relays[0]), sim.now)
        sim.run(1)
    assert not any(link.closed for link in before)


@pytest.mark.parametrize("seed", range(3))
def test_with_real_periods_a_relay_that_loses_its_open_port_soon_says_so_and_serves_again(seed):
    federation = Federation(seed, testing=False).settled(30 * MINUTE)
    sim, relay = federation.sim, federation.relays[0]
    sim.run((10 + 3 * seed) * MINUTE)
    relay.hide("firewall")
    sim.run(PRODUCTION_TIMINGS.consensus + 2 * MINUTE)
    status = relay.node.status(sim.now)["registration"]
    assert status["outbound_only"] or not status["listed"]
    sim.run(PRODUCTION_TIMINGS.consensus + 3 * MINUTE)
    assert outbound_listing(relay, federation.a) and relay.reported("reach")


def test_a_relay_that_has_lost_its_open_port_cannot_win_back_a_vote_by_knocking():
    federation = Federation(7, testing=False).settled(30 * MINUTE)
    sim, relay = federation.sim, federation.relays[0]
    known = federation.a.node.authority.reachability._known_relays.relays
    relay.hide("firewall")
    sim.run_until(lambda: key_of(relay) not in known, 10 * MINUTE, 1)
    for _ in range(60):
        sim.run(10)
        assert key_of(relay) not in known or known[key_of(relay)].outbound_only


def test_a_relay_that_was_moved_behind_a_strangers_forwarder_tells_its_owner_and_moves_back():
    federation = Federation().settled()
    sim, relay = federation.sim, federation.relays[0]
    authorities = [federation.a, federation.b, federation.c]
    forwarder, peers, on_path = ("77.0.0.1", 7000), [], True

    def deliver(datagram, source, machine):
        sim.after(0.05, lambda: sim.inject(datagram, source, machine))

    def interpose(sender, to, datagram, now):
        links, index = relay.node.links, datagram[:4]
        if to == forwarder:
            ours = index in links.dialling or (index in links.by_index and links.by_index[index][0].outgoing)
            peers.append(sender)
            stand_in = forwarder[0], 100 + peers.index(sender)
            deliver(datagram, sender.address if ours else stand_in, relay)
        elif sender is relay and to[0] == forwarder[0]:
            deliver(datagram, forwarder, peers[to[1] - 100])
        elif on_path and sender is relay and (met := [each for each in authorities if each.address == to]):
            deliver(datagram, forwarder, met[0])
        else:
            return not (on_path and sender in authorities and to == relay.address)
        return False

    def listed_at(address):
        return (listed := listing(relay, federation.a)) and listed.address == address

    sim.taps.append(interpose)
    sim.run_until(lambda: listed_at(forwarder), 120)
    sim.run(30)
    on_path = False
    sim.run_until(lambda: listed_at(relay.address), 60)
    assert [event["address"] for event in relay.reported("moved")] == [forwarder[0], relay.address[0]]


def test_a_relay_that_misses_its_calls_several_times_in_a_day_is_reachable_again_each_time():
    federation = Federation(relays=2, testing=False).settled(30 * MINUTE)
    sim, relay = federation.sim, federation.relays[0]
    for _ in range(6):
        relay.hide("firewall")
        sim.run_until(lambda: outbound_listing(relay, federation.a), 3 * PRODUCTION_TIMINGS.consensus, 10)
        relay.hide("")
        sim.run_until(lambda: listing(relay, federation.a), 3 * PRODUCTION_TIMINGS.consensus, 10)


def test_doubts_about_some_outbound_relays_move_circuits_to_the_others_of_their_kind():
    guard, last = fake_relay(0, Side.DOWNLOAD), fake_relay(1)
    sound, failed, random = fake_outbound_relay(2), fake_outbound_relay(3), Random(1)
    middles = OutboundMiddles(RelayList(0, [guard, last, sound, failed]))
    drawn = Counter(middles.draw(guard, last, random, lambda relay: relay == sound) for _ in range(1000))
    assert drawn[sound] > 750 and drawn[None] > 100 and not drawn[failed]


def test_standing_links_leave_room_for_an_authoritys_colleagues_and_for_newcomers(monkeypatch):
    federation = Federation()
    for _ in range(24):
        federation.relay(nat="firewall")
    sim = federation.settled(300).sim
    monkeypatch.setattr(incoming_links, "MAX_INCOMING_LINKS", 24)
    for authority in federation.a, federation.b, federation.c:
        authority.node.links.shrink_to_memory_limit(sim.now)
    serial, newcomer = directory_client(federation.a).consensus.serial, federation.user()
    sim.run_until(lambda: directory_client(newcomer).current, 60)
    sim.run_until(lambda: directory_client(federation.a).consensus.serial > serial + 10, 60)


def test_a_nonce_that_was_heard_at_one_address_does_not_vouch_for_a_link_from_another():
    class Deaf(OutgoingLink):
        """Sends from the new address but answers no challenge, so the authority sees it at the old one."""

        __slots__ = ()

        def receive(self, *_):
            pass

    federation = Federation(weather=Weather(rtt=0.1), testing=False)
    relay = federation.relay(nat="firewall", address=("60.0.9.9", 7000))
    sim, table = federation.settled(30 * MINUTE).sim, relay.node.links
    standing, answer, old_links = (
        relay.node.publisher._standing_links,
        table.message_handlers[MessageType.PROBE],
        {},
    )
    for member in federation.network.authorities:
        address_and_key = member.address, member.key.link
        link = old_links[member.address] = table._outgoing.pop(address_and_key)
        link.__class__ = Deaf
        link._liveness_timer.close()
        link._timer.close()
        standing._neighbours[address_and_key].link = None

    def answer_over_the_old_link(link, probe, now):
        old = old_links[link.address]
        standing._identify(old, old.key, now)
        sim.after(PRODUCTION_TIMINGS.retry + 1, lambda: answer(old, probe, sim.now))
        sim.after(PRODUCTION_TIMINGS.retry + 2, lambda: standing._identify(link, link.key, sim.now))

    table.message_handlers[MessageType.PROBE] = answer_over_the_old_link
    relay.node.publisher._knock = lambda *_: None
    relay._move(("99.0.0.1", 7000))
    sim.run(3 * PRODUCTION_TIMINGS.consensus)
    listed = outbound_listing(relay, federation.a)
    assert not listed or listed.extensions[SUBNET_EXTENSION_TYPE] == bytes([99, 0])


@pytest.mark.parametrize("way", ["reachable", "outbound-only", "moved there"])
def test_a_network_of_ipv4_lists_no_relay_that_has_only_ipv6(way):
    federation, address = Federation(), ("2a01:4f8:1::1", 7000)
    relay = federation.relay(nat="" if way == "reachable" else "firewall")
    if way == "moved there":
        federation.settled()
    relay._move(address)
    relay.restart()
    federation.sim.run(90)
    assert not listing(relay, federation.a) and not outbound_listing(relay, federation.a)


def test_relays_whose_subnet_is_not_agreed_do_not_swell_the_share_of_the_others():
    guards = [fake_relay(number, Side.DOWNLOAD) for number in range(1000)]
    slow, last, random = fake_outbound_relay(2000, capacity=2 * MBIT), fake_relay(2001), Random(1)
    decoys = [as_outbound_only(fake_relay(number)) for number in range(3000, 3050)]
    middles = OutboundMiddles(RelayList(0, [*guards, slow, *decoys]))
    drawn = [middles.draw(guard, last, random, lambda _: 1) for guard in guards * 100]
    assert drawn.count(slow) < 2 * len(drawn) * 2 / (20 * 1000) / MIDDLE_TRAFFIC_FRACTION


def test_every_circuit_through_an_outbound_relay_has_the_same_round_trip_beyond_its_guard():
    """Exact round trips would show a seeder which guard's anchored relays are the reader's middles."""
    world, _ = world_with_outbound_relays()
    world.sim.run(30)
    user = SimulatedUser(world)
    circuits, callbacks = (
        user.node.circuit_manager(Side.DOWNLOAD),
        dict.fromkeys(["on_ready", "on_failed"], Mock()),
    )
    world.sim.run(10)
    built = [
        RendezvousCircuit(user.host, circuits, world.sim.now, seed_side=False, **callbacks).circuit
        for _ in range(30)
    ]
    world.sim.run(5)
    beyond = {True: [], False: []}
    for circuit in [one for one in built if one.is_open]:
        times = [ping_time(world.sim, circuit) for _ in range(5)]
        if circuit.is_open:
            beyond[circuit.path[1].outbound_only].append(min(times) - circuit._link.rtt)
    low, median, high = quantiles(beyond[True])
    assert len(beyond[True]) > 20 and abs(median - LEVELLED_RTT_S) < 0.05 and high - low < 0.06
    assert min(beyond[False]) < LEVELLED_RTT_S - 0.1


def ping_time(sim, circuit):
    began, answers = sim.now, []
    circuit.confirm_to_last_hop(began, lambda _, now: answers.append(now - began))
    sim.run(1)
    return answers[0] if answers else 1
