"""Very many small files, and very many downloads in one folder, cost no more than their number."""

import contextlib
import errno
import os
import sys

import pytest

from lanternfish.manifest import Manifest
from lanternfish.store import LOCAL_DISK, DownloadDestination, LocalDisk, SharedPath, download_saved_at_path
from lanternfish.store.dates import ModificationTimes
from lanternfish.store.ledger import PieceLedger
from tests.store.rig import put

FILES = {f"box {number % 3}/{number}": str(number).encode() for number in range(200)}


@contextlib.contextmanager
def begun(source, folder, disk=LOCAL_DISK):
    with contextlib.closing(DownloadDestination(source.manifest.uri, folder, disk=disk)) as destination:
        yield destination.open_piece_store(source.manifest), {0: source.read_piece(0)}


def save(source, folder):
    with begun(source, folder) as (store, parcels):
        store.write_pieces(parcels)
        return store.verify_and_move_into_place()


@pytest.fixture
def source(tmp_path):
    return SharedPath.open(put(tmp_path / "scans", FILES))


def test_every_file_and_folder_of_a_batch_is_synced_before_the_ledger(tmp_path, source, monkeypatch):
    synced, at_commit = [], []
    with begun(source, tmp_path / "out") as (store, parcels):
        monkeypatch.setattr(LocalDisk, "sync", lambda _, path: synced.append(path))
        monkeypatch.setattr(PieceLedger, "add", lambda *_: at_commit.extend(synced))
        store.write_pieces(parcels)
    [draft] = tmp_path.glob("out/.lanternfish/*/draft")
    assert sorted(at_commit) == sorted([draft.parent, draft, *draft.rglob("*")])


@pytest.mark.parametrize("name", ["0", "100", "197"])
def test_one_failed_sync_in_a_batch_stores_nothing(tmp_path, source, name):
    class Failing(LocalDisk):
        def sync(self, path):
            if path.name == name:
                raise OSError(errno.EIO, "the disk failed")

    with begun(source, tmp_path / "out", Failing()) as (store, parcels):
        with pytest.raises(OSError, match="the disk failed"):
            store.write_pieces(parcels)
        assert not store.pieces()


def test_a_manifest_that_is_in_use_is_not_parsed_again(source):
    assert Manifest.parse(bytes(bytearray(source.manifest.encoded)), source.manifest.uri) is source.manifest


def test_a_download_is_found_without_reading_its_neighbours_again(tmp_path, monkeypatch):
    sources = [SharedPath.open(put(tmp_path / f"item {n}", {"tape": b"a tape"})) for n in range(5)]
    first, *_ = [save(one, tmp_path / "out") for one in sources]
    assert download_saved_at_path(first.with_name("another")) is None
    read, records = LocalDisk.read, set()
    monkeypatch.setattr(LocalDisk, "read", lambda *its: records.add(its[1].parent) or read(*its))
    assert download_saved_at_path(first).manifest.uri == sources[0].manifest.uri
    assert len(records) == 1


@pytest.mark.skipif(sys.platform == "win32", reason="its change stamps are no times, so every file counts")
def test_a_file_that_was_replaced_under_its_date_counts_as_touched(tmp_path, source):
    saved, manifest = save(source, tmp_path / "out"), source.manifest
    [dates] = tmp_path.glob("out/.lanternfish/*/dates")
    newest = max(path.stat().st_ctime_ns for path in saved.rglob("*"))
    os.utime(dates, ns=(newest + 1, newest + 1))  # The clock may not have ticked since the last write.
    date = (path := saved.joinpath(*manifest.files[7].path)).stat().st_mtime_ns
    path.unlink()
    path.write_bytes(FILES["/".join(manifest.files[7].path)])
    os.utime(path, ns=(date, date))
    while path.stat().st_ctime_ns <= newest:
        os.utime(path, ns=(date, date))
    touched = [*ModificationTimes(LOCAL_DISK, dates.parent, manifest).touched_since_record(range(len(FILES)))]
    assert 7 in touched and len(touched) < len(FILES) / 2
