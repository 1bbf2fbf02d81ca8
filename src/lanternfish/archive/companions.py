"""Companions: collections that a publisher's home makes, to hold what does not fit in its catalogue.

A companion is an ordinary collection of *parts*, whose link the catalogue gives. It tells of the files of
listed collections, so it leaves the catalogue with them, and is served only while they may be.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from lanternfish.manifest import PIECE_SIZE, Manifest, ManifestFile, MerkleTree, build_verified_parcel, merkle
from lanternfish.store import DamagedPiecesError


class Part(NamedTuple):
    """One file of a collection that is not among its owner's folders."""

    size: int
    piece_hashes: bytes
    read: Callable[[int, int], bytes]  # Takes an offset and a size.

    @classmethod
    def in_memory(cls, content: bytes) -> "Part":
        return cls(len(content), hash_pieces(content), lambda offset, size: content[offset : offset + size])


def hash_pieces(content: bytes) -> bytes:
    pieces = (content[at : at + PIECE_SIZE] for at in range(0, len(content), PIECE_SIZE))
    return b"".join(merkle.piece_hash(merkle.leaf_hashes(piece), len(content)) for piece in pieces)


class PartsSource:
    """Serves parts, none of them empty, as a collection. Each piece is verified as it is read."""

    def __init__(self, name: str, parts: Mapping[str, Part], *, is_folder: bool = True) -> None:
        paths = sorted(tuple(path.split("/")) for path in parts)
        self._parts = [parts["/".join(path)] for path in paths]
        files = zip(paths, self._parts, strict=True)
        listed = [ManifestFile(path, part.size, MerkleTree(part.piece_hashes).root) for path, part in files]
        self.manifest = Manifest.build(name, listed, is_folder=is_folder)

    def pieces(self) -> set[int]:
        return set(range(self.manifest.piece_count))

    def read_piece(self, piece: int) -> bytes:
        spans = self.manifest.file_spans(piece)
        first, contents = spans[0], [self._parts[one.file].read(one.offset, one.size) for one in spans]
        tree = MerkleTree(self._parts[first.file].piece_hashes)
        proof = tree.proof(first.offset // PIECE_SIZE) if self.manifest.proof_size(piece) else b""
        if (parcel := build_verified_parcel(self.manifest, piece, proof, contents)) is None:
            raise DamagedPiecesError([piece])
        return parcel
