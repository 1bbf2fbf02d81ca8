"""The interface through which a seeder reads pieces, and reading and hashing helpers for all stores."""

import errno
from collections.abc import Callable, Iterable, Set
from pathlib import Path
from typing import Protocol

from lanternfish import system
from lanternfish.abandonment import stop_if_abandoned
from lanternfish.manifest import PIECE_SIZE, Manifest, MerkleTree, build_verified_parcel, merkle
from lanternfish.store.disk import Disk, EntryKind, LocalDisk
from lanternfish.store.hashers import HASHERS
from lanternfish.store.retrying_reader import RetryingReader

FULL_DISK_ERRORS = errno.ENOSPC, errno.EDQUOT
# The errors with which file systems refuse a name that they cannot store.
REFUSED_NAME_ERRORS = errno.EINVAL, errno.EILSEQ, errno.ENAMETOOLONG, errno.ENOENT
# Unfinished downloads and their records live in a folder of this name, beside the finished ones.
STAGING_FOLDER = ".lanternfish"
CONSENT_NOTE_PREFIX = "consent-"
REPAIR_FOLDER_PREFIX = "repair-"  # A repair collects its pieces in such a folder, which outlasts a failure.
# The subfolder of the staging folder that keeps the old versions of files that were repaired or replaced.
REPLACED_FILES_FOLDER = "replaced"

# These errors mean that one file is missing or unreadable. Any other error concerns the whole machine, and
# may be temporary.
FILE_DAMAGE_ERRORS = frozenset(
    {errno.ENOENT, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.EIO, errno.EBADMSG}
)
# A disk or a network mount that has gone away gives these until it is back.
DISCONNECTED_DISK_ERRORS = frozenset(
    {errno.EIO, errno.ENXIO, errno.ESTALE, errno.ENOTCONN, errno.ETIMEDOUT, errno.EHOSTDOWN}
)


class StoreError(Exception):
    """A storage operation was refused. The message is one line that tells the user what to do."""


class DamagedPiecesError(Exception):
    """Raised when pieces on disk no longer match the manifest's hashes."""

    def __init__(self, pieces: Iterable[int], *, is_read_error: bool = False) -> None:
        self.is_read_error = is_read_error  # Whether the disk gave an error, instead of wrong bytes.
        self.pieces = sorted(pieces)
        super().__init__(f"damaged pieces: {len(self.pieces)}")


class PieceSource(Protocol):
    """A collection from which a seeder can read verified pieces."""

    @property
    def manifest(self) -> Manifest: ...

    def pieces(self) -> Set[int]:
        """Returns the numbers of the pieces that are available on disk."""

    def read_piece(self, piece: int) -> bytes:
        """Returns a verified piece with its Merkle proof, or raises DamagedPieces. Thread-safe."""


def read_piece_with_proof(
    disk: Disk | RetryingReader,
    manifest: Manifest,
    piece: int,
    proof: bytes,
    path_of: Callable[[int], Path],
    unreadable: set[Path] | None = None,
) -> bytes | None:
    """Reads a piece from its files, and returns it with its proof, or None if it fails verification."""
    contents = []
    for file, offset, size in manifest.file_spans(piece):
        # Asking for a byte past the end detects a file that has grown.
        past_end = offset + size == manifest.files[file].size
        contents.append(read_or_empty_if_damaged(disk, path_of(file), offset, size + past_end, unreadable))
    return build_verified_parcel(manifest, piece, proof, contents)


def read_or_empty_if_damaged(
    disk: Disk | RetryingReader, path: Path, offset: int, size: int, unreadable: set[Path] | None = None
) -> bytes:
    """Returns no bytes if the file is missing, or gives an I/O error, which adds it to `unreadable`."""
    try:
        return _read(disk, path, offset, size)
    except OSError as error:
        if error.errno not in FILE_DAMAGE_ERRORS:
            raise
        if error.errno == errno.EIO and unreadable is not None:
            unreadable.add(path)
        return b""


def hash_pieces(disk: Disk | RetryingReader, path: Path, size: int) -> bytes:
    """Returns the concatenated hashes of a file's pieces, from which its `MerkleTree` is built."""
    stop_if_abandoned()
    if size <= PIECE_SIZE:
        return merkle.hash_piece(read_exactly(disk, path, 0, size), size) if size else b""

    def read(at: int) -> bytes:
        stop_if_abandoned()
        return read_exactly(disk, path, at, min(PIECE_SIZE, size - at))

    def read_into(at: int, buffer: memoryview) -> bool:
        stop_if_abandoned()
        return isinstance(disk, LocalDisk) and system.fill_from_file(path, at, buffer)

    return HASHERS.hash_file(read, read_into, size)


def matches_merkle_root(disk: Disk, path: Path, size: int, root: bytes) -> bool:
    """Whether the path is a regular file with this size and Merkle root, and was unchanged while read."""
    if not (before := disk.stat(path)) or before[:2] != (EntryKind.FILE, size):
        return False
    try:
        found = MerkleTree(hash_pieces(disk, path, size)).root
    except OSError as error:
        if error.errno not in FILE_DAMAGE_ERRORS | {errno.EACCES}:
            raise
        return False
    return found == root and disk.stat(path) == before


def read_exactly(disk: Disk | RetryingReader, path: Path, offset: int, size: int) -> bytes:
    content = _read(disk, path, offset, size)
    if len(content) != size:
        raise OSError(errno.EIO, "the file shrank while it was being read", str(path))
    return content


def _read(disk: Disk | RetryingReader, path: Path, offset: int, size: int) -> bytes:
    """Reads again after an I/O error, so that a momentary one is not taken for a damaged file or record."""
    try:
        return disk.read(path, offset, size)
    except OSError as error:
        if error.errno != errno.EIO or isinstance(disk, RetryingReader):
            raise
    return disk.read(path, offset, size)


def require_disk_present(disk: Disk, landmark: Path) -> None:
    """Raises OSError if a path that must exist is missing, which suggests that its disk is disconnected.

    Callers wait for a missing disk to return, whereas they treat missing files as damage.
    """
    if not disk.stat(landmark):
        raise OSError(errno.ENODEV, "the folder or its disk has gone", str(landmark))
