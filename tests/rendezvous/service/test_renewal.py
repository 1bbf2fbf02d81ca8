"""A collection stays findable for as long as its seeder says so."""

from lab.rigs.rendezvous import Downloader, Seeder, ring_of, uri_for
from lab.world import Original, World
from lanternfish.rendezvous.relay import descriptor_store
from lanternfish.rendezvous.service import announcer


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
