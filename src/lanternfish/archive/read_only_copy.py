"""Reads a saved copy without taking its lock, so that a disk which has turned read-only is still served."""

import errno
from pathlib import Path

from lanternfish.manifest import ShareUri
from lanternfish.store import STAGING_FOLDER, DamagedPiecesError, Disk, StoreError, staging_folder_name
from lanternfish.store.ledger import PieceLedger
from lanternfish.store.saved import downloads_saved_in_folder
from lanternfish.store.source import read_piece_with_proof

UNWRITABLE_ERRORS = errno.EROFS, errno.EACCES


class ReadOnlyCopy:
    """A `PieceSource` that writes nothing, and verifies every read. Making one blocks."""

    def __init__(self, disk: Disk, uri: ShareUri, folder: Path) -> None:
        """Raises StoreError unless the whole collection was saved in `folder`."""
        saved = (one for one in downloads_saved_in_folder(folder, disk) if one.manifest.uri == uri)
        if not (copy := next(saved, None)) or len(copy.files) < len(copy.manifest.files):
            raise StoreError("no whole copy of this collection is saved here")
        self.manifest, self.path = copy.manifest, copy.path
        self._disk = disk
        self._path_of = copy.path_of
        self._ledger = PieceLedger(disk, folder / STAGING_FOLDER / staging_folder_name(uri))
        self._ledger.close_until_next_use()

    def pieces(self) -> set[int]:
        return set(range(self.manifest.piece_count))

    def read_piece(self, piece: int) -> bytes:
        proof = self._ledger.merkle_proof(piece) if self.manifest.proof_size(piece) else b""
        if parcel := read_piece_with_proof(self._disk, self.manifest, piece, proof, self._path_of):
            return parcel
        raise DamagedPiecesError([piece])
