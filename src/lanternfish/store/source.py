"""What a seeder needs of a collection, and the reading and hashing that all kinds of store share."""

import errno
from collections.abc import Callable, Iterable, Set
from pathlib import Path
from typing import Protocol

from lanternfish.manifest import PIECE, Manifest, Tree, merkle, verified_parcel
from lanternfish.store.disk import Disk, Kind
from lanternfish.store.patience import Patience

# Unfinished downloads and their records live in a folder of this name, beside the finished ones.
STAGING = ".lanternfish"
REPLACED = "replaced"  # inside it: saved files as they were found, before they were mended

# These say that one file is gone or unreadable. Any other error is the machine's, and may pass.
DAMAGE = frozenset({errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.EIO, errno.EBADMSG})


class StoreError(Exception):
    """A refusal, in one line that tells a person what to do."""


class Damaged(Exception):
    """The disk no longer holds what the manifest says."""

    def __init__(self, pieces: Iterable[int]) -> None:
        self.pieces = sorted(pieces)
        super().__init__(f"damaged pieces: {len(self.pieces)}")


class Source(Protocol):
    @property
    def manifest(self) -> Manifest: ...

    def pieces(self) -> Set[int]:
        """The pieces that are held."""

    def read(self, piece: int) -> bytes:
        """Reads a parcel and checks it. Raises Damaged. Several threads may read at once."""


def read_parcel(
    disk: Disk | Patience, manifest: Manifest, piece: int, proof: bytes, path_of: Callable[[int], Path]
) -> bytes | None:
    contents = []
    for file, offset, size in manifest.spans(piece):
        # Asking for a byte past the end detects a file that has grown.
        past_end = offset + size == manifest.files[file].size
        contents.append(read_or_nothing(disk, path_of(file), offset, size + past_end))
    return verified_parcel(manifest, piece, proof, contents)


def read_or_nothing(disk: Disk | Patience, path: Path, offset: int, size: int) -> bytes:
    try:
        return disk.read(path, offset, size)
    except OSError as error:
        if error.errno not in DAMAGE:
            raise
        return b""


def hash_pieces(disk: Disk, path: Path, size: int) -> bytes:
    """The top of each of a file's pieces, from which `Tree` makes its root and proofs."""
    rows = (
        merkle.leaves(read_exactly(disk, path, at, min(PIECE, size - at))) for at in range(0, size, PIECE)
    )
    return b"".join([merkle.piece_hash(row, size) for row in rows])


def has_root(disk: Disk, path: Path, size: int, root: bytes) -> bool:
    """Whether it is a plain file with just those bytes, and nobody wrote to it while it was read."""
    if not (before := disk.stat(path)) or before[:2] != (Kind.FILE, size):
        return False
    try:
        return Tree(hash_pieces(disk, path, size)).root == root and disk.stat(path) == before
    except OSError as error:
        if error.errno not in DAMAGE | {errno.EACCES}:
            raise
        return False


def read_exactly(disk: Disk, path: Path, offset: int, size: int) -> bytes:
    content = disk.read(path, offset, size)
    if len(content) != size:
        raise OSError(errno.EIO, "it shrank while it was being read", str(path))
    return content


def require(disk: Disk, landmark: Path) -> None:
    """Raises if the disk has gone. A missing disk is waited for, while missing files are damage."""
    if not disk.stat(landmark):
        raise OSError(errno.ENODEV, "the folder or its disk has gone", str(landmark))
