"""Reads a saved copy without taking its lock, so that a disk which has turned read-only is still served."""

import errno
from collections.abc import Callable
from pathlib import Path

from lanternfish.manifest import ShareUri
from lanternfish.store import (
    STAGING_FOLDER,
    DamagedPiecesError,
    Disk,
    DownloadDestination,
    StoreError,
    staging_folder_name,
)
from lanternfish.store.ledger import PieceLedger
from lanternfish.store.saved import downloads_saved_in_folder
from lanternfish.store.source import read_piece_with_proof

UNWRITABLE_ERRORS = errno.EROFS, errno.EACCES
MAX_FILES_PER_LOOK = 1000  # With more, each file is looked for in its turn.


class ReadOnlyCopy:
    """A `PieceSource` that writes nothing, and verifies every read. Making one blocks."""

    def __init__(self, disk: Disk, uri: ShareUri, folder: Path) -> None:
        """Raises StoreError unless the whole collection was saved in `folder`, and is still there."""
        saved = (one for one in downloads_saved_in_folder(folder, disk) if one.manifest.uri == uri)
        if not (copy := next(saved, None)) or len(copy.files) < len(copy.manifest.files):
            raise StoreError("no whole copy of this collection is saved here")
        self.manifest, self.path = copy.manifest, copy.path
        self._disk = disk
        self._path_of = copy.path_of
        self._looked_at = 0
        self._require_files(len(copy.files))
        self._ledger = PieceLedger(disk, folder / STAGING_FOLDER / staging_folder_name(uri))
        self._ledger.close_until_next_use()

    def watch_while(self, claim: Callable[[], DownloadDestination]) -> DownloadDestination:
        """Tries to `claim` the copy for writing. Raises StoreError first if it finds that a file has gone."""
        self._require_files(min(len(self.manifest.files), MAX_FILES_PER_LOOK))
        return claim()

    def _require_files(self, count: int) -> None:
        for _ in range(count):
            self._looked_at = file = (self._looked_at + 1) % len(self.manifest.files)
            if (
                not (entry := self._disk.stat(self._path_of(file)))
                or entry.size != self.manifest.files[file].size
            ):
                raise StoreError("a file of this copy has gone, or has changed its size")

    def pieces(self) -> set[int]:
        return set(range(self.manifest.piece_count))

    def read_piece(self, piece: int) -> bytes:
        proof = self._ledger.merkle_proof(piece) if self.manifest.proof_size(piece) else b""
        if parcel := read_piece_with_proof(self._disk, self.manifest, piece, proof, self._path_of):
            return parcel
        raise DamagedPiecesError([piece])
