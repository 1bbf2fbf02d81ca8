"""From `Listener.offer` to an open connection, through real relays on lossy links. Times are virtual."""

from dataclasses import replace
from random import Random
from unittest.mock import Mock

import pytest

from lab.rigs.rendezvous import URI, Downloader, Seeder, machine_of, ring_of, topic_of, uri_for
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import World
from lanternfish.directory import Side
from lanternfish.rendezvous import SeederDescriptor
from lanternfish.rendezvous.client import introducer
from lanternfish.rendezvous.client.tally_query import SwarmSizeQuery
from lanternfish.rendezvous.introduction import Invitation, collection_label, initiate_handshake
from lanternfish.rendezvous.messages import DescriptorPage, ServiceRequest
from lanternfish.rendezvous.relay import descriptor_store
from lanternfish.rendezvous.topic import DAY_S, topic_day_number
from lanternfish.wire import Malformed, Reader
from tests.rendezvous.services_rig import FakeCircuitEnd


def seeded(seed, relays=12, public=False):
    world = World(seed, ROUGH_WITHOUT_JITTER, relays=relays)
    seeder = Seeder(world, public)
    offer = seeder.offer()
    world.sim.run_until(lambda: seeder.findable, 20)
    return world, seeder, offer


@pytest.mark.parametrize(("relays", "public"), [(3, True), (8, False), (12, True), (12, False)])
@pytest.mark.parametrize("seed", [1, 2])
def test_a_connection_opens_and_carries_cells_both_ways(seed, relays, public):
    world, seeder, offer = seeded(seed, relays, public)
    downloader = Downloader(world).search()
    downloader.reach(offer.key, 15)
    world.sim.run_until(lambda: seeder.connections, 5)
    near, far = downloader.connections[0], seeder.connections[0]
    assert (near.greeting, far.hello) == (b"welcome, hello", b"hello")
    assert (near.keys.send, near.keys.receive) == (far.keys.receive, far.keys.send)
    assert (len(near.circuit.path), len(far.circuit.path)) == (3, 1 if public else 3)

    heard = set()
    for connection, word in (near, b"up"), (far, b"down"):
        connection.set_callbacks(lambda payload, now: heard.add(payload.rstrip(b"\0")), lambda now: None)
        cells = iter([word] * 10)
        connection.circuit.source = lambda now, cells=cells: next(cells, None)
        connection.circuit.notify_data_ready(world.sim.now)
    world.sim.run_until(lambda: heard == {b"up", b"down"}, 5)


def test_a_running_search_learns_of_fifty_seeders_and_of_their_changes():
    world = World(3, ROUGH_WITHOUT_JITTER, relays=12)
    early = Downloader(world).search()
    seeders = [Seeder(world) for _ in range(50)]
    offers = [seeder.offer(complete=False) for seeder in seeders]
    world.sim.run_until(lambda: len(early.peers) == 50, 15)
    late = Downloader(world).search()
    world.sim.run_until(lambda: len(late.peers) == 50, 8)
    offers[7].set_complete(True, world.sim.now)
    world.sim.run_until(lambda: late.peers[offers[7].key].complete, 6)


def test_dead_introduction_points_are_replaced():
    world, _, offer = seeded(4, relays=20)
    downloader = Downloader(world).search()
    world.sim.run_until(lambda: downloader.peers, 10)
    for machine in [
        machine_of(world, intro_circuit.relay_id) for intro_circuit in offer.descriptor.intro_circuits
    ]:
        machine.kill()
    downloader.reach(offer.key, 35)


def test_dead_ring_relays_are_replaced():
    world, _, offer = seeded(5, relays=20)
    for machine in ring_of(world):
        machine.kill()
    Downloader(world).search().reach(offer.key, 60)


def test_restarted_ring_relays_fill_up_again():
    world, _, offer = seeded(6, relays=20)
    for machine in ring_of(world):
        machine.restart()
    Downloader(world).search().reach(offer.key, 60)


def test_a_restarted_seeder_replaces_its_descriptor():
    world, seeder, offer = seeded(7)
    downloader = Downloader(world).search()
    downloader.reach(offer.key)
    seeder.restart()
    renewed = seeder.offer()
    downloader.reach(renewed.key, 20)
    newcomer = Downloader(world).search()
    world.sim.run(15)
    assert list(newcomer.peers) == [renewed.key]


def test_an_invitation_follows_a_seeder_to_its_new_intro_circuits():
    world, seeder, offer = seeded(7)
    downloader = Downloader(world).search()
    world.sim.run_until(lambda: downloader.peers)
    old, members = offer.descriptor, offer._intro_circuits._members
    seeder.machine.cut()
    rendezvous = downloader.meet(old)
    world.sim.run_until(lambda: downloader.invited)
    for member in members:
        member.move_to_another_relay(world.sim.now)
    seeder.machine.heal()
    world.sim.run_until(lambda: not set(offer.descriptor.intro_circuits) & set(old.intro_circuits))
    world.sim.run(1)
    rendezvous.update_descriptor(offer.descriptor, world.sim.now)
    world.sim.run_until(lambda: downloader.connections, 5)


def test_a_hot_topic_redirects_readers_and_its_original_seeder_to_further_relays(monkeypatch):
    monkeypatch.setattr(descriptor_store, "HOT_TOPIC_READERS", 1)
    world, _, offer = seeded(14, relays=16)
    readers = [Downloader(world).search() for _ in range(4)]
    world.sim.run_until(lambda: all(reader.peers for reader in readers), 10)
    # A ring relay counts a downloader only after its circuit is confirmed, so a crowd is redirected one round
    # trip after it arrives.
    world.sim.run_until(
        lambda: any(sum(reader.circuits.circuits_per_relay.values()) < 9 for reader in readers), 1
    )
    replicas = [machine.node.circuit_table._services[ServiceRequest.LOOK_UP] for machine in ring_of(world)]
    position = topic_of(world).position
    assert any(
        DescriptorPage.read(Reader(look_up(FakeCircuitEnd(), position, world.sim.now))).hot
        for look_up in replicas
    )
    monkeypatch.setattr(descriptor_store, "HOT_TOPIC_READERS", -1)
    world.sim.run(45)
    further = ring_of(world, 16)[4:]
    stores = [machine.node.circuit_table._services[ServiceRequest.LOOK_UP] for machine in further]
    pages = [
        DescriptorPage.read(Reader(look_up(FakeCircuitEnd(), topic_of(world).position, world.sim.now)))
        for look_up in stores
    ]
    assert all(
        SeederDescriptor.decode(topic_of(world).decrypt_descriptor(page.descriptors[0])) == offer.descriptor
        for page in pages
    )


def test_relays_that_reply_with_random_bytes_do_no_harm(monkeypatch):
    # Random replies quote very high prices, so cap the bid.
    monkeypatch.setattr(introducer, "MAX_INTRODUCTION_BID", 16)
    world = World(15, ROUGH_WITHOUT_JITTER, relays=8)
    random = world.sim.random

    def noise():
        return bytes(random.choice([0, 1, 2, random.randrange(256)]) for _ in range(random.randrange(600)))

    def rave(circuit_end, request, now):
        for delay in range(1, 4):
            world.sim.after(
                delay / 2, lambda: circuit_end.send(random.randrange(16, 20), noise(), world.sim.now)
            )
        return noise()

    for relay in world.relays:
        relay.node.circuit_table._services.update(dict.fromkeys(ServiceRequest, rave))
    seeder, downloader = Seeder(world), Downloader(world).search()
    offer = seeder.offer(complete=False)
    world.sim.run(3)
    for _ in range(20):
        downloader.meet(offer.descriptor)
        world.sim.run(0.5)
    assert not downloader.peers and not downloader.connections and not seeder.hellos
    for relay in world.relays:
        relay.restart()
    downloader.reach(offer.key, 90)


def test_a_seeder_that_left_is_forgotten():
    world, seeder, _ = seeded(8)
    seeder.machine.kill()
    world.sim.run(110)
    downloader = Downloader(world).search()
    world.sim.run(10)
    assert not downloader.peers
    assert downloader.finder.wait_reason == "nobody is seeding this"


@pytest.mark.parametrize("sign", [1, -1])
def test_clocks_an_hour_off_in_opposite_directions_across_midnight(sign):
    world = World(9, ROUGH_WITHOUT_JITTER, relays=8)
    time = world.authorities[0].host.unix_time(world.sim.now)
    links = (uri_for(n) for n in range(DAY_S))
    uri = next(
        each for each in links if topic_day_number(each, time - 600) != topic_day_number(each, time + 600)
    )
    seeder = Seeder(world, clock_error=sign * 3600)
    offer = seeder.offer(uri)
    Downloader(world, uri, clock_error=-sign * 3600).search().reach(offer.key)


def test_an_introduction_can_go_over_a_connection_and_works_once():
    world, seeder, offer = seeded(10)
    downloader = Downloader(world)
    world.sim.run_until(lambda: downloader.node.directory_client.current)
    passed = []
    downloader.meet(offer.descriptor, via=lambda introduction, now: passed.append(introduction))
    world.sim.run_until(lambda: passed, 5)
    offer.answer_introduction(passed[0], world.sim.now)
    world.sim.run_until(lambda: downloader.connections, 5)
    offer.answer_introduction(passed[0], world.sim.now)
    assert seeder.hellos == [b"hello"]
    assert seeder.host.drops["introduction repeated"] == 1


def test_an_introduction_that_found_no_room_works_once_when_it_is_sent_again():
    world, seeder, offer = seeded(10)
    downloader = Downloader(world)
    world.sim.run_until(lambda: downloader.node.directory_client.current)
    passed = []
    downloader.meet(offer.descriptor, via=lambda introduction, now: passed.append(introduction))
    world.sim.run_until(lambda: passed, 5)
    offer._admit = Mock(side_effect=[None, b"welcome"])
    for _ in range(3):
        offer.answer_introduction(passed[0], world.sim.now)
    assert seeder.host.drops["introduction not admitted"] == seeder.host.drops["introduction repeated"] == 1
    world.sim.run_until(lambda: downloader.connections, 5)


def test_an_introduction_does_not_work_again_after_the_seeder_restarts():
    world, seeder, offer = seeded(10)
    downloader, passed = Downloader(world), []
    world.sim.run_until(lambda: downloader.node.directory_client.current)
    downloader.meet(offer.descriptor, via=lambda introduction, now: passed.append(introduction))
    world.sim.run_until(lambda: passed, 5)
    offer.answer_introduction(passed[0], world.sim.now)
    world.sim.run_until(lambda: downloader.connections, 5)
    seeder.restart()
    offer = seeder.offer()
    world.sim.run(10)
    offer.answer_introduction(passed[0], world.sim.now)
    assert seeder.hellos == [b"hello"]


def test_one_ephemeral_key_does_not_show_that_two_collections_have_one_seeder():
    world, seeder, offer = seeded(10)
    offers = {URI: offer, uri_for(2): seeder.offer(uri_for(2))}
    world.sim.run_until(lambda: len(seeder.findable) == 2, 20)
    rendezvous = seeder.node.directory_client.current.relays[0]
    for uri, offer in offers.items():
        day = topic_day_number(uri, seeder.host.unix_time(world.sim.now))
        invitation = Invitation(day, rendezvous.id, bytes(16), b"hello").encode()
        message = initiate_handshake(
            uri, offer.key, offer.descriptor.connection_key, invitation, Random(1)
        ).message
        offer.answer_introduction(collection_label(uri, offer.key) + message, world.sim.now)
    assert len(seeder.hellos) == 2


def test_a_seeder_does_not_answer_for_one_collection_on_the_intro_circuits_of_another():
    """An answer would show that the two collections have the same seeder."""
    world, seeder, offer = seeded(10)
    other = seeder.offer(uri_for(2))
    world.sim.run_until(lambda: len(seeder.findable) == 2, 20)
    stranger = Downloader(world)
    world.sim.run_until(lambda: stranger.node.directory_client.current)
    stranger.meet(replace(offer.descriptor, intro_circuits=other.descriptor.intro_circuits))
    world.sim.run_until(lambda: stranger.failures or stranger.connections, 20)
    assert seeder.host.drops["introduction for an unknown collection"]
    assert not seeder.hellos


def test_an_introduction_needs_the_link():
    world, seeder, offer = seeded(11)
    stranger = Downloader(world, uri_for("something else"))
    world.sim.run_until(lambda: stranger.node.directory_client.current)
    stranger.meet(offer.descriptor, via=offer.answer_introduction)
    world.sim.run_until(lambda: stranger.failures, 20)
    assert not seeder.hellos


def test_a_few_collections_have_nothing_in_common_and_many_are_all_found():
    world = World(12, ROUGH_WITHOUT_JITTER, relays=12)
    seeder = Seeder(world)
    offers = [seeder.offer(uri_for(n)) for n in range(30)]
    world.sim.run_until(lambda: len(seeder.findable) == 30, 30)
    assert len({offer.key for offer in offers}) == 30
    assert (
        len({intro_circuit.id for offer in offers[:4] for intro_circuit in offer.descriptor.intro_circuits})
        == 12
    )
    Downloader(world, uri_for(29)).search().reach(offers[29].key)


def test_closing_leaves_no_circuit_behind():
    world, seeder, offer = seeded(13)
    downloader = Downloader(world, URI).search()
    world.sim.run_until(lambda: downloader.peers)
    offer.close(world.sim.now)
    downloader.finder.close(world.sim.now)
    world.sim.run(40)
    assert not seeder.circuits.circuits_per_relay and not downloader.circuits.circuits_per_relay


def test_a_large_seeder_soon_tries_again_for_a_collection_that_is_stored_nowhere(monkeypatch):
    monkeypatch.setattr("lanternfish.rendezvous.service.announcer.Announcer.reannounce_interval_s", 10_000)
    world = World(1, relays=10)
    seeder = Seeder(world)
    with monkeypatch.context() as broken:
        broken.setattr("lanternfish.rendezvous.service.placement.AnnouncementReceipt.read", refuse_to_read)
        seeder.offer()
        world.sim.run(20)
    assert not seeder.findable
    world.sim.run_until(lambda: seeder.findable, 30)


def refuse_to_read(reader):
    raise Malformed("noise")


def test_a_reader_whose_guards_are_one_family_finds_collections_whose_replicas_are_in_it_too():
    world = World(1, relays=3)
    for _ in range(24):  # Three outsiders then leave at least eight members in a row on the ring.
        world.relay(side=Side.DOWNLOAD)
    world.relay(side=Side.SEED)
    family = [machine for machine in world.relays if machine.node.publisher._relay.side is Side.DOWNLOAD]
    for machine in family:
        machine.node.publisher._family = "one volunteer"
        machine.node.publisher._set_own_record(machine.node.publisher._relay)
    world.sim.run(60)
    seeder, reader = Seeder(world, public=True), Downloader(world)

    def leading_members(uri) -> int:
        return [machine in family for machine in ring_of(world, 32, uri)].index(False)

    # In one case a reserve relay is outside the family, and in the other not even that.
    for members in range(4, 8), range(8, 32):
        reader.uri = next(uri for uri in map(uri_for, range(1000)) if leading_members(uri) in members)
        offer = seeder.offer(reader.uri)
        reader.search()
        world.sim.run_until(lambda key=offer.key: key in reader.peers, 30)
        counts = Mock()
        client = reader.node.directory_client
        SwarmSizeQuery(reader.host, reader.circuits, client, [reader.uri], world.sim.now, counts)
        world.sim.run(10)
        assert [tally.seeders for tally in counts.call_args.args[0][reader.uri]] == [1]


def test_a_reader_whose_guards_are_one_family_reaches_every_hidden_seeder():
    world = World(1, relays=0)
    family = [world.relay(side=Side.DOWNLOAD) for _ in range(16)]
    for _ in range(5):
        world.relay(side=Side.SEED)
    for machine in family:
        machine.node.publisher._family = "one volunteer"
        machine.node.publisher._set_own_record(machine.node.publisher._relay)
    world.sim.run(60)
    seeder, reader = Seeder(world), Downloader(world)
    offers = {uri: seeder.offer(uri) for uri in map(uri_for, range(4))}
    world.sim.run(20)
    for reader.uri, offer in offers.items():
        reader.search().reach(offer.key)


def test_a_hidden_seeder_replaces_one_point_when_all_three_declare_the_family_of_a_readers_guards():
    world = World(1, relays=0)
    family = [world.relay(side=Side.DOWNLOAD) for _ in range(16)]
    for _ in range(5):
        world.relay(side=Side.SEED)
    world.sim.run(60)
    seeder = Seeder(world)
    offers = {uri: seeder.offer(uri) for uri in map(uri_for, range(4))}
    world.sim.run(20)
    for machine in family:
        machine.node.publisher._family = "one volunteer"
        machine.node.publisher._set_own_record(machine.node.publisher._relay)
    world.sim.run(120)
    reader = Downloader(world)
    for reader.uri, offer in offers.items():
        reader.search().reach(offer.key)
