"""Mirrors with a limited disk, on a simulated network with the target's loss and delay."""

import pytest

from lab.rigs.rendezvous import Downloader, Seeder, uri_for
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import Original, World
from lanternfish.archive import mirror_policy
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.copies import mirrored_copy_folder
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.directory.periods import TEST_NETWORK_TIMINGS
from lanternfish.rendezvous.client import SwarmSizeQuery
from lanternfish.rendezvous.messages import MAX_TALLIES_PER_REQUEST
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS
from lanternfish.swarm import messages
from lanternfish.swarm.download import availability_check
from tests.archive.test_catalogues import HOME, SECRET, Person, as_publisher, signed

SIZE = 300_000
MAPS, TALK = Original.make("maps", [SIZE]), Original.make("talk", [SIZE])
ROOM_FOR_ONE = 2 * SIZE
PERIOD = TEST_NETWORK_TIMINGS.demand


@pytest.fixture
def world(monkeypatch):
    # Shorten the averaging, so that a few simulated periods stand for days.
    monkeypatch.setattr(mirror_policy, "DEMAND_AVERAGING_PERIODS", 8)
    monkeypatch.setattr(mirror_policy, "MIN_DOWNLOADS_PER_PERIOD", 1.5)
    return World(1, ROUGH_WITHOUT_JITTER, relays=10)


def publish(world, *originals, size=SIZE):
    items = tuple(CatalogueEntry(each.name, str(each.uri), 1, size) for each in originals)
    return Person(world).announce(*signed(100, Catalogue("Harbour", "The Trust", items)))


def start(person, disk=ROOM_FOR_ONE):
    return person.mirror(public=True, limit=disk)


def crowd_for(world, original, downloads=40):
    """Starts as many downloads from one machine as a crowd would. Ring relays cannot tell the difference."""
    crowd = Downloader(world, original.uri)
    world.sim.run_until(lambda: crowd.node.directory_client.current)
    finders = []
    for _ in range(downloads):
        finders.append(crowd.search().finder)
        world.sim.run(0.3)
    world.sim.run(3)
    for finder in finders:
        finder.close(world.sim.now)
    world.sim.run(1)
    crowd.machine.kill()


def test_it_takes_up_what_becomes_popular_and_trades_it_for_what_becomes_more_so(world):
    seeders = [world.seeder(MAPS, TALK) for _ in range(2)]
    as_publisher(seeders[0])
    world.settle()
    publish(world, MAPS, TALK)
    mirror = start(Person(world))
    reader = world.downloader(MAPS)
    world.sim.run(4 * PERIOD)
    assert reader.saved_at and mirror.machine.reported("holdings")
    assert not mirror.role.started  # One download is too little demand for the mirror to take a copy.

    crowd_for(world, MAPS)
    world.sim.run_until(lambda: mirror.has(MAPS), 5 * PERIOD)
    for _ in range(3):
        crowd_for(world, TALK)
    world.sim.run_until(lambda: mirror.has(TALK), 6 * PERIOD)
    assert not mirror.disk.stat(mirrored_copy_folder(MAPS.uri, HOME))

    for seeder in seeders:
        seeder.machine.kill()
    start(mirror)
    reader = world.downloader(TALK)
    world.sim.run_until(lambda: reader.saved_at, 90)
    finder = Downloader(world, TALK.uri).search()
    world.sim.run_until(lambda: any(peer.public for peer in finder.peers.values()), 30)


def test_seeders_that_only_claim_to_have_a_collection_do_not_make_it_delete_the_last_copy(world, monkeypatch):
    monkeypatch.setattr(availability_check, "SEEDER_TIMEOUT_S", 30)
    origin = world.seeder(MAPS)
    world.seeder(TALK), world.seeder(TALK)
    world.settle()
    publish(world, MAPS, TALK)
    mirror = start(Person(world))
    # The mirror takes this collection because it has too few seeders.
    world.sim.run_until(lambda: mirror.has(MAPS), 5 * PERIOD)

    def claim():
        def greet(hello, now):
            voucher = CatalogueSigner.from_master_key(SECRET).vouch_for_seeder(MAPS.uri, offer.key)
            return messages.encode_seeder_greeting(messages.FULL_BITSET, voucher)

        offer = Seeder(world).listener.offer(
            MAPS.uri,
            True,
            world.sim.now,
            admit=greet,
            on_open=lambda connection, now: None,
            on_findable=lambda now: None,
        )

    origin.machine.kill()
    for _ in range(3):
        claim()
    crowd_for(world, TALK, 60)
    world.sim.run_until(lambda: mirror.machine.reported("kept"), 10 * PERIOD)
    assert mirror.has(MAPS) and not mirror.disk.stat(mirrored_copy_folder(TALK.uri, HOME))
    reader = world.downloader(MAPS)
    world.sim.run_until(lambda: reader.saved_at, 120)


def test_two_mirrors_that_give_up_a_collection_together_do_not_take_each_other_for_witness(
    world, monkeypatch
):
    monkeypatch.setattr(availability_check, "SEEDER_TIMEOUT_S", 30)
    origin = world.seeder(MAPS)
    world.seeder(TALK), world.seeder(TALK)
    world.settle()
    publish(world, MAPS, TALK)
    mirrors = [as_publisher(start(Person(world))) for _ in range(2)]
    monkeypatch.setattr(
        mirror_policy.DemandEstimate, "has_too_few_seeders", lambda self, held: self.seeders - self.public < 2
    )
    world.sim.run_until(lambda: all(mirror.has(MAPS) for mirror in mirrors), 5 * PERIOD)
    origin.machine.kill()
    crowd_for(world, TALK, 60)
    world.sim.run_until(
        lambda: all(m.machine.reported("kept") or m.machine.reported("released") for m in mirrors),
        12 * PERIOD,
    )
    assert any(mirror.has(MAPS) for mirror in mirrors)


def test_a_catalogue_cannot_overfill_the_disk_by_understating_sizes(world):
    world.seeder(MAPS)
    publish(world, MAPS, size=10)
    mirror = start(Person(world), disk=SIZE // 2)
    world.sim.run_until(lambda: mirror.machine.reported("failed"), 6 * PERIOD)
    world.sim.run(2 * PERIOD)
    assert sum(map(len, mirror.disk.contents(mirrored_copy_folder(MAPS.uri, HOME)).values())) < SIZE // 2


def test_a_survey_asks_every_replica_and_many_collections_share_a_circuit(world, monkeypatch):
    Seeder(world, public=True).offer(uri_for(0))
    surveyor, done, built = Downloader(world), [], []
    world.sim.run(20)
    build = surveyor.circuits.build
    monkeypatch.setattr(surveyor.circuits, "build", lambda *a, **k: built.append(a) or build(*a, **k))
    uris = [uri_for(n) for n in range(300)]
    SwarmSizeQuery(
        surveyor.host,
        surveyor.circuits,
        surveyor.node.directory_client,
        uris,
        world.sim.now,
        lambda tallies, now: done.append(tallies),
    )
    world.sim.run_until(lambda: done, 60)
    assert len(built) <= len(uris) * DESCRIPTOR_REPLICAS / MAX_TALLIES_PER_REQUEST + len(world.relays)
    assert all(DESCRIPTOR_REPLICAS - 1 <= len(done[0][uri]) <= DESCRIPTOR_REPLICAS for uri in uris)
    assert {(tally.seeders, tally.public) for tally in done[0][uris[0]]} == {(1, 1)}
    assert {tally.seeders for tally in done[0][uris[1]]} == {0}
    assert not surveyor.circuits.circuits_per_relay


def test_a_survey_slows_down_while_relays_refuse_and_still_asks_everything(world, monkeypatch):
    surveyor, done, built = Downloader(world), [], []
    world.sim.run(20)
    circuits, build = surveyor.circuits, surveyor.circuits.build
    monkeypatch.setattr(circuits, "build", lambda *a, **k: built.append(a) or build(*a, **k))
    uris = [uri_for(n) for n in range(300)]
    client = surveyor.node.directory_client
    SwarmSizeQuery(
        surveyor.host, circuits, client, uris, world.sim.now, lambda tallies, now: done.append(tallies)
    )
    for _ in range(50):
        guards = [relay.id for relay in client.current.relays]
        for guard in guards * 5:
            circuits.budget.on_circuit_refused(guard, world.sim.now)
        circuits.budget.select_best_first_hop(guards, world.sim.now)
        world.sim.run(0.1)
    assert len(built) <= 3  # A client that ignored the refusals would have built twenty circuits.
    world.sim.run_until(lambda: done, 120)
    assert all(len(done[0][uri]) >= DESCRIPTOR_REPLICAS - 1 for uri in uris)
