"""What one dishonest ring relay, introduction point or rendezvous point can do to those who use it."""

from dataclasses import replace
from itertools import count, pairwise

import pytest

from lab import Weather
from lab.rigs.rendezvous import URI, Downloader, Seeder, machine_of, ring_of, topic_of
from lab.world import Original, World
from lanternfish.relay.last_hop import LastHop
from lanternfish.rendezvous.client.lookup import _RingReader
from lanternfish.rendezvous.descriptors import SeederKeys
from lanternfish.rendezvous.messages import Announcement, AnnouncementReceipt
from lanternfish.rendezvous.proof_of_work import NO_POW_SALT, ProofOfWork, ProofOfWorkQuote
from lanternfish.rendezvous.relay.descriptor_store import (
    MAX_DESCRIPTORS_PER_TOPIC,
    DescriptorStore,
    _StoredTopic,
)
from lanternfish.rendezvous.service.announcer import HOT_TOPIC_EXTRA_REPLICAS
from lanternfish.rendezvous.service.placement import Placement
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS
from tests.rendezvous.fakes import announce_fakes

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)


def test_a_ring_relay_that_lists_nobody_does_not_keep_a_congested_lookup(monkeypatch):
    world = World(1, LOSSY)
    world.settle()
    reader = Downloader(world).search()
    reader.finder.congested, reader.finder.wants_more_seeders = True, False
    world.sim.run_until(lambda: reader.finder.answered)
    (only,) = [each for each in reader.finder._readers if each.relay_id]
    liar, store = machine_of(world, only.relay_id).host, DescriptorStore._store

    def swallow(self, announcement, score, now):
        if self._host is liar:
            announcement = replace(announcement, position=announcement.position[::-1])
        return store(self, announcement, score, now)

    monkeypatch.setattr(DescriptorStore, "_store", swallow)
    offer = Seeder(world).offer()
    world.sim.run_until(lambda: offer.key in reader.peers, 60)


def test_a_congested_lookup_never_relies_on_one_ring_relay_twice_in_a_row(monkeypatch):
    world, visited, on_open = World(1, LOSSY), [], _RingReader._on_circuit_open
    Seeder(world).offer()
    world.sim.run(20)

    def record(reader, page, now):
        visited.append(reader.relay_id)
        on_open(reader, page, now)

    monkeypatch.setattr(_RingReader, "_on_circuit_open", record)
    reader = Downloader(world).search()
    reader.finder.congested, reader.finder.wants_more_seeders = True, False
    world.sim.run(500)
    assert len(visited) > 12 and all(one != other for one, other in pairwise(visited))


@pytest.mark.parametrize("complete", [False, True])
def test_a_ring_relay_that_keeps_changing_its_salt_does_not_keep_a_seeder_announcing(complete, monkeypatch):
    world = World(1, LOSSY)
    world.settle()
    liar, store, announced = ring_of(world)[0].host, DescriptorStore._store, []

    def refuse(self, announcement, score, now):
        if self._host is not liar:
            return store(self, announcement, score, now)
        announced.append(now)
        quote = ProofOfWorkQuote(len(announced).to_bytes(len(NO_POW_SALT)), 1)
        return AnnouncementReceipt(False, False, quote, False).encode()

    monkeypatch.setattr(DescriptorStore, "_store", refuse)
    seeder = Seeder(world)
    seeder.offer(complete=complete)
    world.sim.run(120)
    assert seeder.findable
    assert len(announced) <= 8


@pytest.mark.parametrize("mischief", ["swallow", "trickle", "repeat", "garble", "reflect"])
def test_dishonest_rendezvous_points_cost_time_but_get_no_seeder_banned(mischief, monkeypatch):
    world, atlas = World(1, LOSSY), Original.make("atlas", [1_500_000])
    world.seeder(atlas)
    world.settle()
    liars, forward, cells = [relay.host for relay in world.relays[::2]], LastHop._forward, count()

    def meddle(self, inner, now):
        is_honest = self.partner is None or self._table.host not in liars
        if is_honest or (next(cells) % 20 == 0 and mischief == "trickle"):
            forward(self, inner, now)
        elif mischief == "repeat":
            for _ in range(2):
                forward(self, inner, now)
        elif mischief == "garble":
            forward(self, inner[:50] + bytes([inner[50] ^ 1]) + inner[51:], now)
        elif mischief == "reflect":
            self.send_to_originator(inner, now)

    monkeypatch.setattr(LastHop, "_forward", meddle)
    reader = world.downloader(atlas)
    world.sim.run_until(lambda: reader.saved_at, 60)
    assert next(cells) and not reader.machine.host.drops["lying seeder"]


def congested_reader(world: World, hot_stores: list[DescriptorStore], monkeypatch) -> Downloader:
    """Returns a slow download's lookup of a topic that has one seeder, and that these stores call hot."""

    def is_hot(topic, now, arriving=0):
        return any(topic in store._topics.values() for store in hot_stores)

    monkeypatch.setattr(_StoredTopic, "is_hot", is_hot)
    Seeder(world).offer()
    world.sim.run(10)
    reader = Downloader(world).search()
    reader.finder.congested, reader.finder.wants_more_seeders = True, False
    return reader


@pytest.mark.parametrize(("liars", "limit_s"), [(1, 55), (4, 100)])
@pytest.mark.parametrize("seed", [1, 2])
def test_ring_relays_that_call_a_topic_hot_do_not_stall_a_congested_lookup(
    seed, liars, limit_s, stores, monkeypatch
):
    world = World(seed, LOSSY)
    world.settle()
    reader = congested_reader(world, [stores[relay.host] for relay in ring_of(world, liars)], monkeypatch)
    for _ in range(6):
        offer = Seeder(world).offer()
        world.sim.run_until(lambda key=offer.key: key in reader.peers, limit_s, step=1)


def finish_downloading(world: World, seeders: int) -> set[bytes]:
    """Adds hidden seeders that did not start with the whole collection, and returns their keys."""
    offers = [Seeder(world).offer(complete=False) for _ in range(seeders)]
    world.sim.run(5)
    for offer in offers:
        offer.set_complete(True, world.sim.now)
    return {offer.key for offer in offers}


def test_a_topic_made_hot_does_not_hide_a_seeder_that_has_finished_downloading(stores, monkeypatch):
    world = World(1, LOSSY, relays=20)
    reader = congested_reader(world, [stores[relay.host] for relay in ring_of(world)], monkeypatch)
    world.sim.run(40)
    keys = finish_downloading(world, 3)
    world.sim.run_until(lambda: keys <= reader.peers.keys(), 100, step=1)


def test_a_topic_made_full_and_hot_does_not_hide_a_seeder_that_has_finished_downloading(stores, monkeypatch):
    world = World(1, LOSSY, relays=32)
    announce_fakes(world, stores, MAX_DESCRIPTORS_PER_TOPIC, 3600)
    reader = congested_reader(world, [stores[relay.host] for relay in ring_of(world)], monkeypatch)
    world.sim.run(40)
    keys = finish_downloading(world, 8)
    world.sim.run(120)
    assert keys <= reader.peers.keys()


def test_a_topic_made_full_and_hot_does_not_hide_a_seeder_from_a_stalled_download(stores, monkeypatch):
    world = World(1, LOSSY, relays=32)
    announce_fakes(world, stores, MAX_DESCRIPTORS_PER_TOPIC, 3600)
    reader = congested_reader(world, [stores[relay.host] for relay in ring_of(world)], monkeypatch)
    reader.finder.congested, reader.finder.wants_more_seeders = False, True
    world.sim.run(40)
    keys = finish_downloading(world, 8)
    world.sim.run_until(lambda: keys <= reader.peers.keys(), 90, step=1)


@pytest.mark.parametrize(("seeders", "goes_back"), [(8, True), (16, False)])
def test_a_slow_download_spares_a_hot_topics_usual_replicas_if_the_crowd_is_real(
    seeders, goes_back, stores, monkeypatch
):
    """Every descriptor is announced at five claims, which must not count as five seeders."""
    world = World(1, LOSSY, relays=12)
    world.settle()
    topic, usual = topic_of(world), [stores[relay.host] for relay in ring_of(world)]
    for number in range(5 * seeders):
        descriptor = SeederKeys(bytes([number % seeders]), URI).sign(False, True, [])
        sealed = topic.encrypt_descriptor(descriptor.encode(), world.sim.random)
        announcement = Announcement(topic.position, number.to_bytes(16), 3600, ProofOfWork(), sealed)
        for relay in world.relays:
            stores[relay.host]._store(announcement, 0, world.sim.now)
    congested_reader(world, usual, monkeypatch)
    world.sim.run(60)
    add_reader, visited = DescriptorStore._add_reader, []

    def record(store, *args):
        visited.append(store)
        return add_reader(store, *args)

    monkeypatch.setattr(DescriptorStore, "_add_reader", record)
    world.sim.run(180)
    assert len(visited) > 3 and any(store in usual for store in visited) == goes_back


@pytest.mark.slow
def test_a_flood_that_never_stops_does_not_hide_a_seeder_that_has_finished_downloading(stores, monkeypatch):
    world = World(1, LOSSY, relays=32)
    announce_fakes(world, stores, MAX_DESCRIPTORS_PER_TOPIC, 3600)
    reader = congested_reader(world, [stores[relay.host] for relay in ring_of(world)], monkeypatch)
    world.sim.run(40)
    keys = finish_downloading(world, 8)
    for _ in range(120):
        announce_fakes(world, stores, MAX_DESCRIPTORS_PER_TOPIC, 3600)
        world.sim.run(1)
    assert keys <= reader.peers.keys()


def test_a_seeder_that_joins_a_crowd_never_announces_at_every_overflow_replica(stores, monkeypatch):
    world = World(1, LOSSY, relays=20)
    world.settle()
    announce_fakes(world, stores, MAX_DESCRIPTORS_PER_TOPIC, 3600)
    monkeypatch.setattr(_StoredTopic, "is_hot", lambda *_, **__: True)
    start, asked = Placement.start, set()

    def record(placement, now):
        asked.add(placement.relay.id)
        return start(placement, now)

    monkeypatch.setattr(Placement, "start", record)
    Seeder(world).offer(complete=False)
    world.sim.run(10)
    assert DESCRIPTOR_REPLICAS < len(asked) <= DESCRIPTOR_REPLICAS + HOT_TOPIC_EXTRA_REPLICAS
