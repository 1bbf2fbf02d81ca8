"""Takes pieces back from a saved file that was set aside because it could not be read for a while.

Read errors that outlast every retry cannot be told from bad sectors, so the file is treated as damaged. It
may yet be sound, and the last copy anywhere. Nothing is taken from it unless all of it matches its root.
"""

import errno
from collections.abc import Container, Generator, Iterator
from pathlib import Path

from lanternfish.manifest import PIECE_SIZE, Manifest, MerkleTree, build_verified_parcel, merkle
from lanternfish.store.disk import Disk, EntryKind
from lanternfish.store.locations import FileLocations
from lanternfish.store.retrying_reader import RetryingReader
from lanternfish.store.source import read_piece_with_proof

RECOVERY_BATCH_PIECES = 24  # The most pieces that are read, and held in memory, in one step.

# Verified parcels by piece, which may be none yet. None means that a step has failed, and will be repeated.
RecoveryStep = dict[int, bytes] | None


def recover_pieces(
    disk: Disk, manifest: Manifest, locations: FileLocations, file: int, copy: Path, held: Container[int]
) -> Iterator[RecoveryStep]:
    """Yields, a step at a time, those pieces of a file that are not `held` and that its copy supplies."""
    while True:
        try:
            yield from _search(disk, manifest, locations, file, copy, held)
            return
        except OSError as error:
            if error.errno in (errno.ENOENT, errno.ENOTDIR):  # The copy's owner may delete it at any time.
                return
        yield None


def _search(
    disk: Disk, manifest: Manifest, locations: FileLocations, file: int, copy: Path, held: Container[int]
) -> Iterator[RecoveryStep]:
    _, size, root = manifest.files[file]
    pieces, hashes = manifest.pieces_of_file(file), []
    if not (size and (entry := disk.stat(copy)) and entry[:2] == (EntryKind.FILE, size)):
        return
    for at in range(len(pieces)):
        content = yield from _read_piece(disk, copy, at, size)
        hashes.append(merkle.piece_hash(merkle.leaf_hashes(content), size))
        if (at + 1) % RECOVERY_BATCH_PIECES == 0:
            yield {}
    if (tree := MerkleTree(b"".join(hashes))).root != root:
        return
    if size <= PIECE_SIZE:
        # The piece may have several files that were set aside. It is whole once the last has been copied.
        if pieces[0] not in held and file not in locations.at_final_path:
            locations.write_small_draft(file, content)
            if parcel := read_piece_with_proof(
                RetryingReader(disk), manifest, pieces[0], b"", locations.path_of
            ):
                yield {pieces[0]: parcel}
        return
    for first in range(0, len(pieces), RECOVERY_BATCH_PIECES):
        parcels = {}
        for at, piece in enumerate(pieces[first : first + RECOVERY_BATCH_PIECES], first):
            if piece not in held:
                content = yield from _read_piece(disk, copy, at, size)
                if parcel := build_verified_parcel(manifest, piece, tree.proof(at), [content]):
                    parcels[piece] = parcel
        yield parcels


def _read_piece(disk: Disk, path: Path, at: int, file_size: int) -> Generator[None, None, bytes]:
    size = min(PIECE_SIZE, file_size - at * PIECE_SIZE)
    while True:
        try:
            content = disk.read(path, at * PIECE_SIZE, size)
        except OSError as error:
            if error.errno == errno.ENOENT:
                raise
            yield None
        else:
            return content.ljust(size, b"\0")
