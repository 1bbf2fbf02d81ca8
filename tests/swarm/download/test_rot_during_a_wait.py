"""Corruption that strikes while a download waits for its disk never reaches the final name."""

import errno
import itertools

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
