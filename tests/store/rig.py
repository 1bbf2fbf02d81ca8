"""Helpers for the store's tests: reading and writing files on a real disk, and stopping a store mid-way.

Files are given by their paths below a root. The path "" is the root itself.
"""

import contextlib
import os
import sys
from pathlib import Path
from random import Random

import pytest

from lanternfish.manifest import PIECE_SIZE
from lanternfish.store import STAGING_FOLDER, DownloadDestination, PieceStore, SharedPath, staging_folder_name

posix_only = pytest.mark.skipif(sys.platform == "win32", reason="Windows has no such thing")
linux_only = pytest.mark.skipif(sys.platform != "linux", reason="other systems have no such thing")


class Stopped(BaseException):
    """Raised by a test disk to simulate a killed process, so the code under test must not catch it."""


def twice(call):
    try:
        return call()
    except OSError:
        return call()


def link(path: Path, target: Path | str) -> None:
    """Creates a symbolic link, or skips the test where Windows or Wine cannot create one."""
    if sys.platform == "win32":
        with contextlib.suppress(OSError):
            path.symlink_to(target, Path(path.parent, target).is_dir())
        if not path.is_symlink():
            pytest.skip("symbolic links cannot be made here")
    else:
        path.symlink_to(target)


def put(root: Path, files: dict[str, bytes]) -> Path:
    for name, content in files.items():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        (root / name).write_bytes(content)
    return root


def contents(root: Path) -> dict[str, bytes]:
    if root.is_file():
        return {"": root.read_bytes()}
    return {
        path.relative_to(root).as_posix(): path.read_bytes() for path in root.rglob("*") if path.is_file()
    }


def rot(path: Path, offset: int = 0) -> None:
    before, content = path.stat(), bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


def edit(path: Path) -> None:
    """Changes a file's bytes and date, but not its size. The clock may be too coarse to change the date."""
    rot(path)
    os.utime(path, (path.stat().st_atime, path.stat().st_mtime + 60))


SIZES = {"a": 10, "b/c": 20_000, "b/empty": 0, "b/large": 3 * PIECE_SIZE + 1, "d": 7}
FILES = {name: Random(name).randbytes(size) for name, size in SIZES.items()}


class Fetch:
    """A download that reads its pieces directly from a local shared folder, with no network."""

    def __init__(self, root: Path, files: dict[str, bytes] = FILES) -> None:
        self.shared_path = SharedPath.open(put(root / "shelf/maps", files))
        self.out, self.final = root / "out", root / "out/maps"
        self.destination = None

    def start(self, files=None, **options) -> PieceStore:
        if self.destination:
            self.destination.close()
        self.destination = DownloadDestination(self.shared_path.manifest.uri, self.out, **options)
        return self.destination.open_piece_store(self.shared_path.manifest, files)

    def fill(self, store: PieceStore, pieces=None) -> PieceStore:
        store.write_pieces(
            {
                piece: self.shared_path.read_piece(piece)
                for piece in pieces or store.wanted_pieces() - store.pieces()
            }
        )
        return store

    def inside(self, name: str) -> Path:
        return self.out / STAGING_FOLDER / staging_folder_name(self.shared_path.manifest.uri) / name
