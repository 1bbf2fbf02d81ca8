"""A collection stays findable for as long as its seeder says so."""

from unittest.mock import Mock

import pytest

from lab.rigs.rendezvous import URI, Downloader, Seeder, ring_of, uri_for
from lab.world import Original, World
from lanternfish.rendezvous.messages import Announcement, AnnouncementReceipt
from lanternfish.rendezvous.proof_of_work import ProofOfWork
from lanternfish.rendezvous.relay import descriptor_store
from lanternfish.rendezvous.service import announcer, listener
from lanternfish.rendezvous.service.placement import Placement
from lanternfish.rendezvous.topic import ENCRYPTED_DESCRIPTOR_SIZE
from lanternfish.wire import Reader
from tests.open_bugs import open_bug
from tests.rendezvous.fakes import announce_fakes


def is_found(world: World, uri) -> bool:
    reader = Downloader(world, uri).search()
    world.sim.run(10)
    reader.machine.kill()
    return bool(reader.peers)


def test_a_seeder_of_very_many_collections_renews_each_before_the_ring_drops_it(monkeypatch):
    """The ring's four hours are scaled down to five minutes, and 3,500 collections to five."""
    monkeypatch.setattr(descriptor_store, "MAX_SLOT_LIFETIME_S", 300)
    monkeypatch.setattr(announcer, "MAX_REANNOUNCE_INTERVAL_S", 100, raising=False)
    monkeypatch.setattr(announcer, "REANNOUNCEMENTS_PER_S", 0.02)
    world = World(1, relays=4, authorities=1)
    seeder = Seeder(world, public=True)
    for number in range(5):
        seeder.offer(uri_for(number))
    world.sim.run(400)
    assert all(is_found(world, uri_for(number)) for number in range(5))


def test_the_longest_interval_is_well_within_what_the_ring_grants():
    assert 2 * announcer.MAX_REANNOUNCE_INTERVAL_S < descriptor_store.MAX_SLOT_LIFETIME_S


def test_the_interval_does_not_tell_ring_relays_how_many_collections_a_seeder_has():
    queue, intervals = announcer.Announcer(Mock(), Mock(), Mock(), public=False), set()
    for queue.placement_count in range(20_000):
        intervals.add(queue.reannounce_interval_s)
    assert len(intervals) < 10


def test_a_seeder_that_cannot_renew_says_so_until_it_can(monkeypatch):
    world = World(1, relays=4, authorities=1)
    [seeding] = world.seeder(Original.make("talk", [1000]), public=True).seedings
    world.settle()
    with monkeypatch.context() as patched:
        patched.setattr(announcer, "MAX_CONCURRENT_ANNOUNCEMENTS", 0)
        world.sim.run(120)
        status = seeding.status(world.sim.now)
        assert not status["findable"] and "too few relays" in status["waiting"]["cause"]
    seeding._offer._published.announcer._timer.set(world.sim.now)
    world.sim.run(15)
    assert seeding.status(world.sim.now)["findable"]


def test_an_ordinary_seeder_bids_for_a_place_in_full_stores(monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 3)
    world = World(1, relays=4, authorities=1)
    assert len(ring_of(world)) == 4
    earlier = Seeder(world, public=True)
    for number in range(3):
        earlier.offer(uri_for(number), complete=False)
    world.sim.run(20)
    earlier.machine.kill()
    seeder = Seeder(world, public=True)
    seeder.offer(complete=False)
    world.sim.run_until(lambda: seeder.findable, 20)


def large_archive_behind_the_oldest_slots(stores, monkeypatch) -> World:
    """The archive's 80 minutes between renewals are scaled down to five."""
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 300)
    world = World(1, relays=4, authorities=1)
    announce_fakes(world, stores, descriptor_store.PROTECTED_OLDEST_SLOTS, 3600)
    seeder = Seeder(world)
    seeder.offer(URI)
    world.sim.run(20)
    assert seeder.findable
    return world


def is_found_after_a_burst(world: World, stores: dict) -> bool:
    announce_fakes(world, stores, descriptor_store.MAX_DESCRIPTORS_PER_TOPIC, 1)
    world.sim.run(30)
    return is_found(world, URI)


def test_brief_floods_between_a_large_archives_renewals_do_not_keep_it_hidden(stores, monkeypatch):
    world = large_archive_behind_the_oldest_slots(stores, monkeypatch)
    is_found_after_a_burst(world, stores)
    world.sim.run(360)
    assert all(is_found_after_a_burst(world, stores) for _ in range(4))


def test_the_first_brief_flood_does_not_hide_a_large_archive(stores, monkeypatch):
    assert is_found_after_a_burst(large_archive_behind_the_oldest_slots(stores, monkeypatch), stores)


def flood_whole_stores(world: World, stores: dict, count: int, bids: bool) -> None:
    """Announces fakes under other topics at every relay, with rising bids if asked."""
    for store in stores.values():
        proof, sealed = ProofOfWork(), bytes(ENCRYPTED_DESCRIPTOR_SIZE)
        for score in range(count):
            fake = Announcement(world.sim.random.randbytes(32), bytes(16), 14_400, proof, sealed)
            receipt = AnnouncementReceipt.read(Reader(store._store(fake, score, world.sim.now)))
            proof = ProofOfWork(receipt.price.salt) if bids else proof


@pytest.mark.parametrize("filled_first", [24, 90, 99, 100])
def test_a_flood_of_whole_stores_does_not_keep_a_large_archive_hidden(filled_first, stores, monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 100)
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 4800)
    world = World(1, relays=4, authorities=1)
    flood_whole_stores(world, stores, filled_first, bids=False)
    seeder = Seeder(world)
    offer = seeder.offer(URI)
    world.sim.run(60)
    assert seeder.findable
    flood_whole_stores(world, stores, 1000, bids=True)
    world.sim.run(45)
    assert offer.wait_reason or is_found(world, URI)
    world.sim.run(90)  # The flood's bids lapse.
    assert is_found(world, URI)


def test_a_full_topic_does_not_hide_a_large_mirror_that_began_without_the_collection(stores, monkeypatch):
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 4800)
    world = World(1, relays=4, authorities=1)
    announce_fakes(world, stores, descriptor_store.MAX_DESCRIPTORS_PER_TOPIC, 180)
    seeder = Seeder(world)
    seeder.offer(URI, complete=False)
    world.sim.run(20)
    assert seeder.findable
    announce_fakes(world, stores, descriptor_store.MAX_DESCRIPTORS_PER_TOPIC, 1)
    world.sim.run(45)
    assert is_found(world, URI)


def test_full_stores_add_only_a_bounded_rate_to_a_large_archives_renewals(stores, monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 1000)
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 4800)
    world = World(1, relays=4, authorities=1)
    flood_whole_stores(world, stores, 500, bids=False)
    seeder, start, sent = Seeder(world, public=True), Placement.start, []
    offers = [seeder.offer(uri_for(number)) for number in range(50)]
    world.sim.run(300)
    monkeypatch.setattr(Placement, "start", lambda *args: sent.append(1) or start(*args))
    world.sim.run(600)
    assert 0 < len(sent) / 600 < 1.5 * announcer.REANNOUNCEMENTS_PER_S
    for offer in offers:
        offer.close(world.sim.now)
    assert seeder.listener._announcer.exposed_count == 0


def test_a_large_archive_is_soon_found_again_although_all_its_stores_were_flooded(stores, monkeypatch):
    """The rate is scaled down, so that one collection stands for hundreds."""
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 100)
    monkeypatch.setattr(announcer, "REANNOUNCEMENTS_PER_S", 0.001)
    world = World(1, relays=4, authorities=1)
    flood_whole_stores(world, stores, 99, bids=False)
    offer = Seeder(world).offer(URI)
    world.sim.run(60)
    flood_whole_stores(world, stores, 1000, bids=True)
    world.sim.run(45)
    assert is_found(world, URI) or offer.wait_reason


@pytest.mark.parametrize("filled_first", [30, 60])
def test_an_archive_that_is_slow_to_renew_is_found_for_as_long_as_its_leases(
    filled_first, stores, monkeypatch
):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 100)
    monkeypatch.setattr(announcer, "REANNOUNCEMENTS_PER_S", 0.001)
    world = World(1, relays=4, authorities=1)
    flood_whole_stores(world, stores, filled_first, bids=False)
    offer = Seeder(world).offer(URI)
    world.sim.run(20)
    flood_whole_stores(world, stores, 3000, bids=True)
    world.sim.run(100)
    assert not offer.wait_reason and is_found(world, URI)


@open_bug("brief_floods_hide_a_large_archive")
def test_a_large_archive_stays_findable_although_all_its_stores_were_full_before_it_came(stores, monkeypatch):
    monkeypatch.setattr(descriptor_store, "MAX_STORED_DESCRIPTORS", 100)
    monkeypatch.setattr(announcer, "REANNOUNCEMENTS_PER_S", 0.001)
    world = World(1, relays=4, authorities=1)
    flood_whole_stores(world, stores, 99, bids=False)
    Seeder(world).offer(URI)
    world.sim.run(60)
    flood_whole_stores(world, stores, 1000, bids=True)
    world.sim.run(45)
    assert is_found(world, URI)


def test_a_large_archive_notices_that_its_replicas_have_lost_their_slots(stores, monkeypatch):
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 4800)
    world = World(1, relays=4, authorities=1)
    offer = Seeder(world).offer(URI)
    world.sim.run(20)
    for store in stores.values():
        for slot in store._slots:
            slot.expires_at = world.sim.now
    world.sim.run(100)
    assert is_found(world, URI) or offer.wait_reason


def lose_slots(world: World, stores) -> None:
    for store in stores:
        for slot in store._slots:
            slot.expires_at = world.sim.now


@pytest.mark.parametrize("restarts", [False, True])
def test_one_sample_at_each_relay_brings_back_a_whole_archive(stores, monkeypatch, restarts):
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 3600)
    monkeypatch.setattr(listener, "ALWAYS_ANNOUNCED_OFFERS", 1)
    world, uris = World(1, relays=4, authorities=1), [*map(uri_for, range(12))]
    seeder = Seeder(world, public=True)
    for uri in uris:
        seeder.offer(uri)
    world.sim.run(30)
    lose_slots(world, stores.values())
    if restarts:
        seeder.restart()
        for uri in uris:
            seeder.offer(uri)
    world.sim.run(100)
    assert all(is_found(world, uri) for uri in uris[::3])


def test_a_relay_that_keeps_losing_slots_alone_costs_only_the_samples(stores, monkeypatch):
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 4800)
    world = World(1, relays=4, authorities=1)
    seeder = Seeder(world, public=True)
    offers = [seeder.offer(uri_for(number)) for number in range(12)]
    world.sim.run(30)
    started, start = [], Placement.start
    monkeypatch.setattr(Placement, "start", lambda self, now: started.append(now) or start(self, now))
    for _ in range(10):
        lose_slots(world, [*stores.values()][:1])
        world.sim.run(30)
    assert 4 <= len(started) <= 4 * 5 and not any(offer.wait_reason for offer in offers)


def test_ring_relays_that_restart_in_turn_do_not_hide_a_large_archive(monkeypatch):
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 4800)
    world = World(1, relays=8, authorities=1)
    offer = Seeder(world, public=True).offer(URI)
    world.sim.run(30)
    offer._timer.close()  # A new descriptor, as after a change of introduction points, would repair the ring.
    for relay in ring_of(world):
        relay.restart()
        world.sim.run(15)
    assert is_found(world, URI)


def test_replicas_that_restore_a_dead_descriptor_do_not_keep_a_reader_from_the_reserves(monkeypatch):
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 4800)
    world = World(1, relays=12, authorities=1)
    seeder = Seeder(world, public=True)
    seeder.offer(URI)
    reader = Downloader(world)
    world.sim.run(30)
    replicas = ring_of(world)
    for machine in *world.authorities, *replicas:
        machine.kill()
    seeder.restart()
    offer = seeder.offer(URI)
    world.sim.run(60)
    for machine in replicas:
        machine.restart()
    world.sim.run(30)
    assert not offer.wait_reason
    reader.search()
    world.sim.run_until(lambda: offer.key in reader.peers, 70, step=1)
    assert len(reader.peers) == 2


def test_a_finished_download_that_seeds_says_when_it_cannot_renew(monkeypatch):
    world, talk = World(1, relays=4, authorities=1), Original.make("talk", [3_000_000])
    world.seeder(talk, public=True)
    world.settle()
    reader = world.downloader(talk, seed=True)
    world.sim.run_until(lambda: reader.saved_at and reader.download.seeding.findable, 60)
    monkeypatch.setattr(announcer, "MAX_CONCURRENT_ANNOUNCEMENTS", 0)
    world.sim.run(120)
    status = reader.download.seeding.status(world.sim.now)
    assert not status["findable"] and "too few relays" in status["waiting"]["cause"]


def test_ring_relays_that_are_stopped_at_once_save_their_latest_slots(monkeypatch):
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 4800)
    world = World(1, relays=4, authorities=1)
    seeder = Seeder(world, public=True)
    seeder.offer(URI)
    world.sim.run_until(lambda: seeder.findable, 30)
    seeder.machine.kill()
    for relay in world.relays:
        relay.node.begin_graceful_shutdown(world.sim.now)
    world.sim.run(1)
    for relay in world.relays:
        relay.restart()
    world.sim.run(30)
    assert is_found(world, URI)


def test_a_download_leaves_replicas_that_restored_a_dead_descriptor_nearly_as_soon_as_empty_ones(monkeypatch):
    monkeypatch.setattr(announcer.Announcer, "reannounce_interval_s", 4800)
    world, talk = World(1, relays=12, authorities=1), Original.make("talk", [1000])
    seeder, reader = world.seeder(talk, public=True), world.downloader(talk)
    reader.download.close(world.sim.now)
    world.sim.run(30)
    replicas = ring_of(world, uri=talk.uri)
    for machine in *world.authorities, *replicas:
        machine.kill()
    seeder.machine.restart()
    world.sim.run(60)
    for machine in replicas:
        machine.restart()
    world.sim.run(30)
    reader.machine.restart()
    world.sim.run_until(lambda: reader.saved_at, 30, step=1)
