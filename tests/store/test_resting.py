"""Tests that a finished download releases its lock while it is only being seeded."""

import contextlib
import errno

import pytest

from lanternfish.manifest import PIECE_SIZE
from lanternfish.store import (
    DamagedPiecesError,
    DownloadDestination,
    SharedPath,
    StoreError,
    join_manifest_path,
)
from tests.store.rig import rot


@pytest.fixture
def resting(tmp_path):
    (tmp_path / "film").write_bytes(bytes(range(256)) * (3 * PIECE_SIZE // 256))
    shared_path = SharedPath.open(tmp_path / "film")
    parcels = {piece: shared_path.read_piece(piece) for piece in shared_path.pieces()}
    with contextlib.closing(
        DownloadDestination(shared_path.manifest.uri, join_manifest_path(tmp_path, "50% ?#"))
    ) as destination:
        store = destination.open_piece_store(shared_path.manifest)
        store.write_pieces(parcels)
        store.verify_and_move_into_place()
        destination.release_lock_and_files()
        yield destination, store, parcels


def another_command(destination):
    return contextlib.closing(DownloadDestination(destination.uri, destination.directory))


def test_it_is_served_but_not_changed_while_another_command_has_the_lock(resting):
    destination, store, parcels = resting
    with another_command(destination) as other:
        other.open_piece_store(store.manifest)
        assert {piece: store.read_piece(piece) for piece in parcels} == parcels
        with pytest.raises(OSError, match="another command") as refusal:
            destination.reacquire_lock()
        assert refusal.value.errno == errno.EBUSY
    destination.reacquire_lock()
    with pytest.raises(StoreError, match="already being fetched"):
        another_command(destination)


def test_it_does_not_wake_to_a_ledger_that_another_command_has_changed(resting):
    destination, store, _ = resting
    rot(store.path, PIECE_SIZE)
    with another_command(destination) as other:
        other.open_piece_store(store.manifest).drop_damaged_pieces(1)
    with pytest.raises(StoreError, match="has changed"):
        destination.reacquire_lock()
    with another_command(destination):
        pass


@pytest.mark.parametrize("harm", [lambda path: path.unlink(), lambda path: path.write_bytes(b"junk" * 999)])
def test_a_lost_ledger_is_damage_and_not_a_disk_to_wait_for(resting, harm):
    destination, store, _ = resting
    [ledger] = destination.directory.rglob("pieces.sqlite")
    harm(ledger)
    with pytest.raises(DamagedPiecesError):
        store.read_piece(0)
