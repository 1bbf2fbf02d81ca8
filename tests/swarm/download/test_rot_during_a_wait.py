"""Corruption that strikes while a download waits for its disk never reaches the final name."""

import errno
import itertools
import math

import pytest

from lab.world import OUT, Original, World
from lanternfish.store import PieceStore
from lanternfish.store.disk import EntryKind, walk_folder_tree
from lanternfish.swarm.download import piece_writer

FILM = Original.make("film", [2_000_000])


@pytest.mark.parametrize("step", ["rename", "lock", "audit"])
def test_a_draft_that_rots_during_a_wait_at_the_end_is_repaired(step, monkeypatch):
    def obstruct():
        if is_obstructed:
            refusals.append(world.sim.now)
            raise OSError(errno.EBUSY if step == "lock" else errno.EACCES, "Not now")

    def before(operation, path):
        if operation == step and len(reader.download.held) == pieces:
            obstruct()

    def lock(path):
        before("lock", path)
        return take_lock(path)

    def reverify_pieces(store, batch, real=PieceStore.reverify_pieces):
        if step == "audit" and len(store.pieces()) == pieces and 0 not in store.pieces_awaiting_audit():
            obstruct()
        return real(store, batch)

    world, is_obstructed, refusals, pieces = World(1), True, [], 8
    world.seeder(FILM)
    world.settle()
    reader = world.downloader(FILM)
    world.sim.run_until(lambda: reader.verified, step=0.01)
    take_lock, reader.disk.before = reader.disk.lock, before
    monkeypatch.setattr(reader.disk, "lock", lock)
    monkeypatch.setattr(PieceStore, "reverify_pieces", reverify_pieces)
    monkeypatch.setattr(piece_writer, "AUDIT_BATCH_PIECES", 1)
    world.sim.run_until(lambda: refusals)
    world.sim.run(30)
    files = [
        (one.size, parts) for parts, one in walk_folder_tree(reader.disk, OUT) if one.kind is EntryKind.FILE
    ]
    reader.disk.rot(OUT.joinpath(*max(files)[1]), 5)
    world.sim.listeners.insert(0, lambda machine, event: setattr(reader, "verified", 0))
    world.sim.run(30)
    is_obstructed = False
    world.sim.run_until(lambda: reader.check() or reader.saved_at, 120, step=0.01)
    assert reader.machine.reported("repairing")


def test_a_download_is_saved_on_a_disk_that_fails_a_read_now_and_then(monkeypatch):
    def read(path, *rest):
        if "draft" in path.parts and next(reads) % 3 == 2:
            raise OSError(errno.ETIMEDOUT, "Connection timed out")
        return real(path, *rest)

    world, reads = World(1), itertools.count()
    world.seeder(FILM)
    world.settle()
    reader = world.downloader(FILM)
    real = reader.disk.read
    monkeypatch.setattr(reader.disk, "read", read)
    world.sim.run_until(lambda: reader.saved_at, 120)


def draft_of_the_film(reader):
    files = walk_folder_tree(reader.disk, OUT)
    return OUT.joinpath(*max((one.size, parts) for parts, one in files if one.kind is EntryKind.FILE)[1])


@pytest.mark.parametrize("rotten", [0, 1], ids=["large", "small"])
def test_rereading_small_files_on_a_flaky_disk_does_not_keep_the_audit_valid(monkeypatch, rotten):
    def move_into_place(store, real=PieceStore.verify_and_move_into_place):
        nonlocal reads_left
        reads_left = 2 + 4 * (len(failures) % 3)  # Each attempt fails at another place.
        try:
            return real(store)
        finally:
            reads_left = math.inf

    def read(path, *rest):
        nonlocal reads_left
        is_last = path.match([*album.files][-1])  # Without this, the attempts would add up to a whole audit.
        if is_flaky and "draft" in path.parts and ((reads_left := reads_left - 1) < 0 or is_last):
            failures.append(world.sim.now)
            raise OSError(errno.ETIMEDOUT, "Connection timed out")
        return real_read(path, *rest)

    album = Original.make("album", [1_000_000, *20 * [200_000]])
    world, is_flaky, reads_left, failures = World(1), True, math.inf, []
    world.seeder(album)
    world.settle()
    reader = world.downloader(album)
    real_read = reader.disk.read
    monkeypatch.setattr(reader.disk, "read", read)
    monkeypatch.setattr(PieceStore, "verify_and_move_into_place", move_into_place)
    world.sim.run_until(lambda: failures)
    world.sim.run(30)
    assert not reader.saved_at
    draft = next(one for one in draft_of_the_film(reader).parents if one.name == "draft")
    reader.disk.rot(draft / [*album.files][rotten], 5)
    world.sim.listeners.insert(0, lambda machine, event: setattr(reader, "verified", 0))
    world.sim.run(30)
    is_flaky = False
    world.sim.run_until(lambda: reader.check() or reader.saved_at, 120, step=0.01)
    assert reader.machine.reported("repairing")


def test_many_small_files_are_saved_on_such_a_disk(monkeypatch):
    def read(path, *rest):
        if "draft" in path.parts and next(reads) % 10 == 9:
            raise OSError(errno.ETIMEDOUT, "Connection timed out")
        return real(path, *rest)

    album, world, reads = Original.make("album", 20 * [200_000]), World(1), itertools.count()
    world.seeder(album)
    world.settle()
    reader = world.downloader(album)
    real = reader.disk.read
    monkeypatch.setattr(reader.disk, "read", read)
    world.sim.run_until(lambda: reader.saved_at, 300)


def test_small_files_do_not_keep_a_flaky_disks_audit_from_the_large_ones(monkeypatch):
    def move_into_place(store, real=PieceStore.verify_and_move_into_place):
        nonlocal reads_left
        reads_left = next(sound_reads)
        try:
            return real(store)
        finally:
            reads_left = math.inf

    def read(path, *rest):
        nonlocal reads_left
        if "draft" in path.parts and (reads_left := reads_left - 1) < 0:
            raise OSError(errno.ETIMEDOUT, "Connection timed out")
        return real_read(path, *rest)

    # Five attempts fail early, and the sixth has time for the small files and only part of the large one.
    sound_reads, reads_left = itertools.cycle([*5 * [4], 10]), math.inf
    album, world = Original.make("album", [*5 * [200_000], 3_000_000]), World(1)
    world.seeder(album)
    world.settle()
    reader = world.downloader(album)
    real_read = reader.disk.read
    monkeypatch.setattr(reader.disk, "read", read)
    monkeypatch.setattr(PieceStore, "verify_and_move_into_place", move_into_place)
    world.sim.run_until(lambda: reader.check() or reader.saved_at, 300)


def test_a_download_that_waits_for_a_bad_sector_does_not_keep_reading_the_rest(monkeypatch):
    def read(path, offset, *rest):
        if "draft" in path.parts and offset:
            reads.append(offset)
        elif "draft" in path.parts and is_bad:
            raise OSError(errno.EIO, "Input/output error")
        return real(path, offset, *rest)

    world, is_bad, reads = World(1), True, []
    seeder = world.seeder(FILM)
    world.settle()
    reader = world.downloader(FILM)
    real = reader.disk.read
    monkeypatch.setattr(reader.disk, "read", read)
    world.sim.listeners.insert(0, lambda machine, event: setattr(reader, "verified", 0))
    world.sim.run_until(lambda: len(reader.download.held) == 8, step=0.001)
    seeder.machine.kill()
    monkeypatch.setattr(piece_writer, "SLOW_DISK_PIECES_PER_S", 0.2)  # As if the film were large.
    world.sim.run_until(lambda: reader.machine.reported("repairing"))
    world.sim.run(10)
    reads.clear()
    world.sim.run(150)
    assert not reads
    is_bad = False
    world.sim.run_until(lambda: reader.check() or reader.saved_at, 120)


@pytest.mark.parametrize("is_interrupted", [False, True])
@pytest.mark.parametrize("sizes", [[1_000_000], [900, 800]])
def test_a_draft_whose_sector_stays_bad_is_copied_and_saved(monkeypatch, sizes, is_interrupted):
    def read(path, offset, *rest):
        if "draft" in path.parts and not worn:
            worn.append(disk._get(path))
        if not offset and disk.stat(path) and any(disk._get(path) is file for file in worn):
            raise OSError(errno.EIO, "Input/output error")
        return real_read(path, offset, *rest)

    def rename(old, new):
        if old.name.startswith("renewed") and interruptions:
            raise interruptions.pop()
        real_rename(old, new)

    world, tapes, worn = World(1), Original.make("tapes", sizes), []
    interruptions = [OSError(errno.EIO, "Input/output error")] * is_interrupted
    world.seeder(tapes)
    world.settle()
    disk = (reader := world.downloader(tapes)).disk
    real_read, real_rename = disk.read, disk.rename
    monkeypatch.setattr(disk, "read", read)
    monkeypatch.setattr(disk, "rename", rename)
    world.sim.run_until(lambda: reader.check() or reader.saved_at, 120)
    assert len(reader.machine.reported("repairing")) == 1 and not interruptions
