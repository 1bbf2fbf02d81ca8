"""Describes a collection: its share URI, its file list and the hashes that verify each piece.

This package performs no I/O.
"""

from lanternfish.manifest.encoding import BadManifest, File
from lanternfish.manifest.manifest import Manifest, Span
from lanternfish.manifest.merkle import BLOCK, HASH, PIECE, Tree
from lanternfish.manifest.names import shown
from lanternfish.manifest.share_uri import MAX_MANIFEST, ShareUri
from lanternfish.manifest.verify import verified_parcel, verify_head, verify_piece

__all__ = [
    "BLOCK",
    "HASH",
    "MAX_MANIFEST",
    "PIECE",
    "BadManifest",
    "File",
    "Manifest",
    "ShareUri",
    "Span",
    "Tree",
    "shown",
    "verified_parcel",
    "verify_head",
    "verify_piece",
]
