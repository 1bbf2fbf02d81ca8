"""An independent implementation of BEP 52 must give the same files the same hash."""

import warnings
from pathlib import Path
from random import Random

import libtorrent
import pytest

from lanternfish.manifest import MERKLE_BLOCK_SIZE, PIECE_SIZE
from lanternfish.store import SharedPath

EDGES = [
    MERKLE_BLOCK_SIZE,
    2 * MERKLE_BLOCK_SIZE,
    3 * MERKLE_BLOCK_SIZE,
    8 * MERKLE_BLOCK_SIZE,
    PIECE_SIZE,
    PIECE_SIZE + MERKLE_BLOCK_SIZE,
    *(n * PIECE_SIZE for n in (2, 3, 4, 5)),
]
SIZES = [1, *(edge + step for edge in EDGES for step in (-1, 0, 1))]


def their_info(path: Path) -> bytes:
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
        files = libtorrent.file_storage()
        libtorrent.add_files(files, str(path))
        torrent = libtorrent.create_torrent(files, PIECE_SIZE, libtorrent.create_torrent.v2_only)
        libtorrent.set_piece_hashes(torrent, str(path.parent))
        return libtorrent.bencode(torrent.generate()[b"info"])


def assert_same(path: Path) -> None:
    manifest = SharedPath.open(path).manifest
    assert manifest.encoded == their_info(path)
    loaded = libtorrent.load_torrent_buffer(b"d4:info" + manifest.encoded + b"e")
    assert loaded.info_hashes.v2.to_bytes() == manifest.uri.info_hash


@pytest.mark.parametrize("size", SIZES)
def test_a_lone_file(tmp_path, size):
    (tmp_path / "reel.wav").write_bytes(Random(size).randbytes(size))
    assert_same(tmp_path / "reel.wav")


@pytest.mark.parametrize(
    "sizes",
    [
        {f"box {number % 3}/pièce-{number}": size for number, size in enumerate([0, *SIZES, 0])},
        {"only": 5},
        {"deep/er/only": 5},
        {"a/x": 1, "a-b": 2, "a.b/y": 0, "B": 3, "é": 4, "\U0001f41f": 5, "\uff41z": 6},
    ],
    ids=["every size", "one file", "one nested file", "order of names"],
)
def test_a_folder(tmp_path, sizes):
    for name, size in sizes.items():
        path = tmp_path / "oral history" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(Random(name).randbytes(size))
    assert_same(tmp_path / "oral history")
