"""A collection stays findable for as long as its seeder says so."""

from unittest.mock import Mock

from lab.rigs.rendezvous import URI, Downloader, Seeder, ring_of, uri_for
from lab.world import Original, World
from lanternfish.rendezvous.relay import descriptor_store
from lanternfish.rendezvous.service import announcer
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
