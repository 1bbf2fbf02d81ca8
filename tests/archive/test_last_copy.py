"""Tests that a mirror whose disk limit is lowered deletes a copy only if the publisher has all of it."""

import pytest

from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import SHARED, Original, World
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.archive.copies import mirrored_copy_folder
from lanternfish.archive.signer import CatalogueSigner
from lanternfish.manifest import PIECE_SIZE
from lanternfish.store import SharedPath
from lanternfish.swarm.download import availability_check
from tests.archive.test_catalogues import HOME, SECRET, Person, as_publisher, issue, new_subscriptions, signed

VOICES = Original.make("voices", [40 * PIECE_SIZE, 1000])
TAPE, TRANSCRIPT = VOICES.files
CATALOGUE = Catalogue(
    "Harbour", "The Trust", (CatalogueEntry(VOICES.name, str(VOICES.uri), 2, 40 * PIECE_SIZE + 1000),)
)
COPY = mirrored_copy_folder(VOICES.uri, HOME) / VOICES.name


@pytest.fixture
def world(monkeypatch):
    monkeypatch.setattr(availability_check, "SEEDER_TIMEOUT_S", 30)
    return World(1, ROUGH_WITHOUT_JITTER, relays=10)


def start_mirror(keeper, disk, also=lambda user, now: None):
    def begin(user, now):
        also(user, now)
        return keeper.begin_mirror(user, public=True, limit=disk)

    as_publisher(keeper.start(begin))  # Even a home with the catalogue's key is no witness to itself.


@pytest.fixture
def keeper(world):
    """A mirror that holds the only copy of a collection."""
    origin, keeper = world.seeder(VOICES, public=True), Person(world)
    Person(world).announce(*signed(100, CATALOGUE))
    start_mirror(keeper, 1000 * PIECE_SIZE)
    world.sim.run_until(lambda: keeper.has(VOICES), 200)
    origin.machine.kill()
    return keeper


def keeps_its_copy(keeper, **options):
    start_mirror(keeper, PIECE_SIZE, **options)
    reported = keeper.machine.reported
    keeper.world.sim.run_until(lambda: reported("kept") or reported("released"), 300)
    return keeper.has(VOICES)


def test_the_publishers_whole_copy_lets_it_go(world, keeper):
    as_publisher(world.seeder(VOICES, public=True))
    assert not keeps_its_copy(keeper)
    assert not keeper.disk.stat(COPY.parent)


def test_a_seeder_that_has_lost_one_small_file_is_no_witness(world, keeper):
    as_publisher(world.seeder(VOICES, public=True)).disk.remove(SHARED / VOICES.name / TRANSCRIPT)
    assert keeps_its_copy(keeper)


def test_a_seeder_that_has_a_lost_file_in_its_cache_is_no_witness(world, keeper):
    seeder = as_publisher(world.seeder(VOICES, public=True))
    keeper.machine.kill()
    reader = world.downloader(VOICES)
    world.sim.run_until(lambda: reader.saved_at, 200)
    seeder.disk.remove(SHARED / VOICES.name / TRANSCRIPT)
    assert keeps_its_copy(keeper)


def test_seeders_that_each_have_one_rotten_piece_are_no_witnesses(world, keeper):
    for piece in 7, 31:
        as_publisher(world.seeder(VOICES, public=True)).disk.rot(
            SHARED / VOICES.name / TAPE, piece * PIECE_SIZE
        )
    assert keeps_its_copy(keeper)


def test_the_mirrors_own_node_is_no_witness(keeper):
    keeper.disk.put(SHARED / VOICES.name, VOICES.files)
    source = SharedPath.open(SHARED / VOICES.name, disk=keeper.disk)
    assert keeps_its_copy(keeper, also=lambda user, now: user.start_seeding(source, now, public=True))


def test_another_node_that_serves_the_very_same_files_is_no_witness(world, keeper):
    source = SharedPath.open(COPY, disk=keeper.disk)
    as_publisher(Person(world).start(lambda user, now: user.start_seeding(source, now, public=True)))
    assert keeps_its_copy(keeper)


def test_a_stranger_with_a_whole_copy_is_no_witness(world, keeper):
    world.seeder(VOICES, public=True)
    assert keeps_its_copy(keeper)


def test_another_catalogues_publisher_is_no_witness(world, keeper):
    as_publisher(world.seeder(VOICES, public=True), CatalogueSigner.from_master_key(bytes(32)))
    assert keeps_its_copy(keeper)


def test_a_stranger_who_repeats_the_publishers_voucher_is_no_witness(world, keeper):
    voucher = CatalogueSigner.from_master_key(SECRET).vouch_for_seeder(VOICES.uri, bytes(32))
    world.seeder(VOICES, public=True).machine.node.vouch_with(lambda seeding: voucher)
    assert keeps_its_copy(keeper)


@pytest.mark.parametrize("is_replaced", [True, False])
def test_only_the_catalogues_newest_key_counts(world, keeper, is_replaced):
    new = CatalogueSigner.certify_working_key(SECRET, bytes(32), 0, 200)
    Person(world).announce(*issue(new, CATALOGUE, new_subscriptions(), 200))
    assert keeper.read().newest.has_key_certificate(new.deed)
    as_publisher(world.seeder(VOICES, public=True), None if is_replaced else new)
    assert keeps_its_copy(keeper) == is_replaced


def test_a_hidden_publisher_is_found_among_many_strangers(world, keeper):
    as_publisher(world.seeder(VOICES))
    for _ in range(16):
        world.seeder(VOICES, public=True)
    world.sim.run(10)
    assert not keeps_its_copy(keeper)
