"""Reads the pieces of a download that is not running, and changes nothing."""

from pathlib import Path

from lanternfish.manifest import Manifest
from lanternfish.store.disk import Disk
from lanternfish.store.ledger import PieceLedger
from lanternfish.store.locations import FileLocations
from lanternfish.store.pieceset import PieceSet
from lanternfish.store.source import DamagedPiecesError, read_piece_with_proof, require_disk_present


class StoredPieces:
    """A `PieceSource` that verifies each read. An edited or absent file spoils only its own pieces."""

    def __init__(self, disk: Disk, manifest: Manifest, ledger: PieceLedger, locations: FileLocations) -> None:
        self.manifest = manifest
        self.path = locations.final
        self._disk = disk
        self._ledger = ledger
        self._locations = locations
        self._held = PieceSet(
            piece for piece in ledger.load_piece_numbers() if 0 <= piece < manifest.piece_count
        )
        locations.load_nameless_files(())

    def pieces(self) -> PieceSet:
        return self._held.copy()

    def read_piece(self, piece: int) -> bytes:
        proof = self._ledger.merkle_proof(piece) if self.manifest.proof_size(piece) else b""
        if parcel := read_piece_with_proof(self._disk, self.manifest, piece, proof, self._path_of):
            return parcel
        require_disk_present(self._disk, self._locations.draft.parent)
        raise DamagedPiecesError([piece])

    def _path_of(self, file: int) -> Path:
        draft = self._locations.path_of(file)
        return draft if self._disk.stat(draft) else self._locations.path_under_root(self.path, file)
