"""Whole downloads in the simulator, one kind of trouble at a time."""

from pathlib import Path
from unittest.mock import patch

import pytest

from lab import MBIT, Weather
from lab.weather import HEAVY_REORDERING, REORDERING, ROUGH
from lab.world import OUT, Original, User, World
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client.lookup import FAST_POLL_INTERVAL_S
from lanternfish.store.disk import EntryKind, walk_folder_tree
from lanternfish.swarm.download import piece_writer
from lanternfish.wire.sizes import CHUNK_SIZE

LOSSY = Weather(rtt=(0.08, 0.2), loss=0.02)
ATLAS = Original.make("atlas", [5_000_000, 40_000])


def halfway(seed: int, **options) -> tuple[World, User, User]:
    world = World(seed, LOSSY)
    seeder = world.seeder(ATLAS, up=4 * MBIT)
    world.settle()
    reader = world.downloader(ATLAS, **options)
    world.sim.run_until(lambda: reader.verified > 1_500_000)
    return world, seeder, reader


@pytest.mark.parametrize("sizes", [[0], [1], [0, 0], [262_144], [262_145], [30] * 6000])
def test_collections_of_odd_shapes(sizes):
    world = World(1, LOSSY)
    odd = Original.make("odd", sizes)
    world.seeder(odd)
    world.settle()
    reader = world.downloader(odd)
    world.sim.run_until(lambda: reader.saved_at, 20)


def test_reordering_costs_a_download_little_and_gets_nobody_blamed():
    def download(weather: Weather) -> tuple[float, int]:
        """Returns the seconds that the download took, and the bytes that reached the downloader."""
        world = World(1, weather)
        world.seeder(ATLAS, up=4 * MBIT)
        world.settle()
        reader = world.downloader(ATLAS)
        seconds = world.sim.run_until(lambda: reader.saved_at)
        for machine in world.sim.machines.values():
            assert not machine.host.drops.keys() & {"layer forged or replayed", "lying seeder"}
        return seconds, reader.machine.down.bytes

    in_order, mild, heavy = map(download, (ROUGH, REORDERING, HEAVY_REORDERING))
    for baseline, with_mild, with_heavy in zip(in_order, mild, heavy, strict=True):
        assert with_mild < 1.2 * baseline
        assert with_heavy < 2 * baseline


def test_a_restart_fetches_only_what_is_missing():
    world, _, reader = halfway(1)
    kept = reader.verified
    reader.machine.kill()
    reader.disk.cut_power(world.sim.random)
    reader.machine.restart()
    table = reader.download.fetch.table
    world.sim.run_until(lambda: reader.saved_at)
    assert table.received_chunks * CHUNK_SIZE < 1.02 * (reader.download.total_bytes - kept)


def test_a_saved_download_that_starts_again_builds_no_circuits():
    world, note = World(1, LOSSY), Original.make("note", [1000])
    world.seeder(note)
    world.settle()
    reader = world.downloader(note)
    world.sim.run_until(lambda: reader.saved_at)
    reader.machine.job_seconds = 1
    with patch.object(CircuitManager, "build", side_effect=AssertionError("it looked for seeders")):
        reader.machine.restart()
        world.sim.run_until(lambda: len(reader.machine.reported("saved")) == 2)


@pytest.mark.parametrize("restart", [True, False])
def test_pieces_damaged_on_disk_are_fetched_again(restart):
    world, _, reader = halfway(2)
    piece = min(reader.download.held)
    if restart:
        reader.machine.kill()
    files = [
        (entry.size, parts)
        for parts, entry in walk_folder_tree(reader.disk, OUT)
        if entry.kind is EntryKind.FILE
    ]
    reader.disk.rot(OUT.joinpath(*max(files)[1]), piece * 262_144 + 5)
    if restart:
        reader.machine.restart()
    world.sim.listeners.insert(0, lambda machine, event: setattr(reader, "verified", 0))
    world.sim.run_until(lambda: reader.saved_at)
    assert reader.machine.reported("repairing")[0]["pieces"] == 1


@pytest.mark.parametrize("pieces_per_s", [4, 1])
def test_rot_during_a_long_wait_for_the_last_pieces_is_found(pieces_per_s, monkeypatch):
    # With a slow disk, reading back begins before the end.
    monkeypatch.setattr(piece_writer, "SLOW_DISK_PIECES_PER_S", pieces_per_s)
    world, seeder, reader = halfway(2)
    # One piece is held back until the cut, or the last few might arrive together and leave no wait.
    seeder.seedings[0].remove_held_pieces(1 << 18)
    world.sim.run_until(lambda: not reader.download.store.pieces_awaiting_audit(), step=0.01)
    piece = min(reader.download.held)
    reader.machine.cut()
    seeder.seedings[0].add_held_pieces(1 << 18, world.sim.now)
    world.sim.after(60, reader.machine.heal)
    files = [
        (entry.size, parts)
        for parts, entry in walk_folder_tree(reader.disk, OUT)
        if entry.kind is EntryKind.FILE
    ]
    reader.disk.rot(OUT.joinpath(*max(files)[1]), piece * 262_144 + 5)
    world.sim.listeners.insert(0, lambda machine, event: setattr(reader, "verified", 0))
    assert not reader.saved_at
    world.sim.run_until(lambda: reader.saved_at, 120)
    assert reader.machine.reported("repairing")[0]["pieces"] == 1


def test_getting_again_says_where_a_rotten_file_is_kept():
    world, note = World(1, LOSSY), Original.make("note", [1000])
    world.seeder(note)
    world.settle()
    reader = world.downloader(note)
    world.sim.run_until(lambda: reader.saved_at)
    [name] = note.files
    reader.disk.rot(OUT / "note" / name, 0)
    rotten = reader.disk.contents(OUT / "note" / name)
    reader.machine.restart()
    world.sim.listeners.insert(0, lambda machine, event: setattr(reader, "verified", 0))
    world.sim.run_until(lambda: len(reader.machine.reported("saved")) == 2)
    [told] = reader.machine.reported("set_aside")
    assert reader.disk.contents(Path(told["path"])) == rotten
    assert told["path"] in told["message"]


def test_a_wait_says_when_the_next_attempt_is_due():
    world = World(1, LOSSY)
    reader = world.downloader(ATLAS)
    world.sim.run(10)
    told, status = reader.machine.reported("waiting")[-1], reader.download.status(world.sim.now)["waiting"]
    assert (told["stage"], told["retry_s"]) == ("lookup", FAST_POLL_INTERVAL_S)
    assert status.items() <= told.items()


@pytest.mark.parametrize("trouble", ["full", "gone"])
def test_disk_trouble_pauses_the_download_and_loses_nothing(trouble):
    world, _, reader = halfway(3)
    setattr(reader.disk, trouble, True)
    world.sim.run(20)
    assert reader.machine.reported("waiting")[-1]["stage"] == "disk"
    assert not reader.saved_at
    setattr(reader.disk, trouble, False)
    world.sim.run_until(lambda: reader.saved_at, 10)


@pytest.mark.parametrize(("trouble", "most_bytes"), [("full", 10_000_000), ("slow", 20_000_000)])
def test_a_download_does_not_fetch_far_ahead_of_its_disk(trouble, most_bytes):
    world, films = World(1, LOSSY), Original.make("films", [30_000_000])
    for _ in range(2):
        world.seeder(films, public=True, up=5 * MBIT)
    world.settle()
    reader = world.downloader(films)
    world.sim.run_until(lambda: reader.verified)
    queue = reader.download._disk_queue
    world.sim.run_until(lambda: not queue.busy, step=0.001)
    reader.disk.full, queue.busy = trouble == "full", trouble == "slow"
    world.sim.run(400)
    fetch = reader.download.fetch
    assert fetch.table.received_chunks * CHUNK_SIZE - reader.verified < most_bytes
    assert not (
        fetch.pool.dialler.progress.stalled_for_s(world.sim.now) or fetch.pool.dialler.progress.alarmed
    )
    reader.disk.full = False
    if trouble == "slow":
        queue.busy = False
        reader.download._piece_writer.start_next_disk_job(world.sim.now)
    world.sim.run_until(lambda: reader.saved_at, 60)


@pytest.mark.parametrize("size", [4_000_000, 30_000_000])
def test_a_download_that_waits_for_a_slow_disk_does_not_blame_the_seeders(size):
    world, films = World(1, LOSSY), Original.make("films", [size])
    world.seeder(films, public=True, up=5 * MBIT)
    world.settle()
    reader = world.downloader(films)
    world.sim.run_until(lambda: reader.verified)
    queue = reader.download._disk_queue
    world.sim.run_until(lambda: not queue.busy, step=0.001)
    queue.busy = True
    world.sim.run(120)
    assert "the disk is slow" in reader.download._waiting.cause


@pytest.mark.parametrize("who", ["seeder", "reader"])
def test_a_link_that_vanishes_for_minutes(who):
    world, seeder, reader = halfway(4)
    machine = (seeder if who == "seeder" else reader).machine
    machine.cut()
    world.sim.run(200)
    machine.change_address()
    machine.heal()
    before = reader.verified
    world.sim.run_until(lambda: reader.verified > before, 25)
    world.sim.run_until(lambda: reader.saved_at)


def test_with_every_authority_down_a_restarted_client_still_downloads():
    world, _, reader = halfway(5)
    for authority in world.authorities:
        authority.kill()
    reader.machine.kill()
    reader.machine.restart()
    world.sim.run_until(lambda: reader.saved_at)


def test_a_fixed_number_of_circuits():
    _, _, reader = halfway(6, circuits=2)
    assert len(reader.download.fetch.pool.connections) == 2


@pytest.mark.slow
def test_a_crowd_costs_the_origin_little_more_than_one_copy():
    world = World(7, LOSSY, relays=16)
    film = Original.make("film", [25_000_000])
    origin = world.seeder(film, up=4 * MBIT)
    world.settle()
    crowd = [world.downloader(film, seed=True) for _ in range(6)]
    world.sim.run_until(lambda: all(reader.saved_at for reader in crowd), 200, step=0.5)
    assert origin.seedings[0].status(world.sim.now)["sent_bytes"] < 1.5 * 25_000_000


def test_a_connection_that_finishes_its_work_at_once_is_given_more():
    world, line = World(1, Weather(rtt=0.001), relays=0), {"up": 1000 * MBIT, "down": 1000 * MBIT}
    for _ in range(3):
        world.relay(**line)
    world.settle()
    film = Original.make("film", [15_000_000])
    world.seeder(film, public=True, **line)
    world.settle()
    reader = world.downloader(film, circuits=1, **line)
    assert world.sim.run_until(lambda: reader.saved_at) < 3.5  # a piece for each assignment would take 6 s


def test_a_tiny_manifest_is_known_as_soon_as_a_connection_opens():
    world = World(1, LOSSY)
    world.seeder(ATLAS)
    world.settle()
    reader = world.downloader(ATLAS)
    world.sim.run_until(lambda: reader.download.fetch.pool.connections)
    assert world.sim.run_until(lambda: reader.download.manifest) < 0.05
