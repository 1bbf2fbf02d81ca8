"""Neither a seeder nor a catalogue can take more than its share of a mirror's slots and disk."""

import pytest

from lab.memory_disk import MemoryDisk
from lab.weather import ROUGH_WITHOUT_JITTER
from lab.world import SHARED, Original, World
from lanternfish.archive import mirror_policy
from lanternfish.archive.catalogue import Catalogue, CatalogueEntry
from lanternfish.client.tasks.catalogue_mirror import MAX_CONCURRENT_MIRROR_DOWNLOADS
from lanternfish.store import SharedPath
from tests.archive.test_catalogues import MAPS, Person, listing, signed


@pytest.fixture
def world():
    return World(1, ROUGH_WITHOUT_JITTER, relays=10)


def test_trickling_seeders_do_not_keep_every_slot(world, monkeypatch):
    monkeypatch.setattr(mirror_policy, "DOWNLOAD_TIME_SLICE_S", 60)
    trickled = [Original.make(f"slow {n}", [4_000_000]) for n in range(MAX_CONCURRENT_MIRROR_DOWNLOADS)]
    for original in trickled:
        world.seeder(original, public=True).machine.node.set_rate_limits(8000, None)
    world.seeder(MAPS)
    Person(world).announce(*signed(100, listing(*trickled, MAPS)))
    mirror = Person(world).mirror()
    world.sim.run_until(lambda: mirror.has(MAPS), 150)
    assert not any(map(mirror.has, trickled))


def test_a_download_keeps_its_slot_for_as_long_as_it_is_fast_enough():
    turn, rate = mirror_policy.DownloadTimeSlice(1000, 0), 2 * mirror_policy.MIN_DOWNLOAD_BYTES_PER_S
    assert not any(turn.has_expired(rate * now, now) for now in range(0, 36_001, 5))
    assert turn.has_expired(rate * 36_000, 36_001 + mirror_policy.DOWNLOAD_TIME_SLICE_S)


@pytest.mark.parametrize(
    ("files", "stated"),
    [({f"{n}": b"x" for n in range(300)}, 1), ({f"{n}/{'a/' * 14}b": b"x" for n in range(20)}, 20)],
    ids=["understated files", "many folders"],
)
def test_the_room_for_files_and_folders_is_taken_from_the_manifest(world, files, stated):
    disk = MemoryDisk()
    disk.put(SHARED / "crumbs", files)
    crumbs = Original("crumbs", files, SharedPath.open(SHARED / "crumbs", disk=disk).manifest.uri)
    world.seeder(crumbs)
    item = CatalogueEntry(crumbs.name, str(crumbs.uri), stated, len(files))
    Person(world).announce(*signed(100, Catalogue("Harbour", "The Trust", (item,))))
    mirror = Person(world)
    mirror.mirror(limit=600_000)
    world.sim.run_until(lambda: mirror.machine.reported("failed") or mirror.has(crumbs), 120)
    assert not mirror.has(crumbs)  # 300 blocks of 4 KiB would be twice the limit


def test_progress_counts_a_saved_copy_at_its_real_size(world):
    world.seeder(MAPS)
    item = CatalogueEntry(MAPS.name, str(MAPS.uri), len(MAPS.files), 10**12)
    Person(world).announce(*signed(100, Catalogue("Harbour", "The Trust", (item,))))
    mirror = Person(world).mirror()
    world.sim.run_until(lambda: mirror.machine.reported("mirrored"), 150)
    assert mirror.role.saved_and_wanted_bytes == (sum(map(len, MAPS.files.values())),) * 2
