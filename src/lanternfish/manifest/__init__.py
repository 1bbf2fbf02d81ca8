"""Describes a collection: its share URI, its file list and the hashes that verify each piece.

This package performs no I/O.
"""

from lanternfish.manifest.anthology import Anthology, WholeCollection
from lanternfish.manifest.encoding import BadManifest, ManifestFile
from lanternfish.manifest.manifest import FileSpan, Manifest
from lanternfish.manifest.merkle import HASH_SIZE, MERKLE_BLOCK_SIZE, PIECE_SIZE, MerkleTree
from lanternfish.manifest.names import shown
from lanternfish.manifest.share_uri import MAX_MANIFEST_BYTES, ShareUri
from lanternfish.manifest.verify import build_verified_parcel, verify_piece, verify_piece_hashes, verify_span

__all__ = [
    "HASH_SIZE",
    "MAX_MANIFEST_BYTES",
    "MERKLE_BLOCK_SIZE",
    "PIECE_SIZE",
    "Anthology",
    "BadManifest",
    "FileSpan",
    "Manifest",
    "ManifestFile",
    "MerkleTree",
    "ShareUri",
    "WholeCollection",
    "build_verified_parcel",
    "shown",
    "verify_piece",
    "verify_piece_hashes",
    "verify_span",
]
