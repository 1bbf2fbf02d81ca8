"""Presents the small collections of a catalogue's edition as the pieces of one collection.

Finding and meeting a seeder costs about 200 kB and several seconds, however small the collection is. A mirror
that fetches an edition's anthology pays that once. Each parcel is a manifest followed by its files' contents,
and is verified against that collection's own link.
"""

import hashlib
from array import array
from collections.abc import Iterable
from typing import NamedTuple

from lanternfish.manifest.encoding import BadManifest
from lanternfish.manifest.manifest import Manifest
from lanternfish.manifest.merkle import PIECE_SIZE
from lanternfish.manifest.share_uri import ShareUri
from lanternfish.manifest.verify import build_verified_parcel
from lanternfish.wire import Reader


class WholeCollection(NamedTuple):
    """A collection in memory, with the verified parcel of each piece."""

    manifest: Manifest
    parcels: list[bytes]

    def encode(self) -> bytes:
        unpacked = (self.manifest.unpack_parcel(*each) for each in enumerate(self.parcels))
        return self.manifest.encoded + b"".join(content for spans in unpacked for _, content in spans)

    @classmethod
    def decode(cls, uri: ShareUri, encoded: bytes) -> "WholeCollection | None":
        """Returns None unless these bytes are exactly the collection that the link names."""
        reader, parcels = Reader(encoded[uri.manifest_size :]), []
        try:
            manifest = Manifest.parse(encoded[: uri.manifest_size], uri)
        except BadManifest:
            return None
        if reader.remaining != manifest.total_bytes:
            return None
        for piece in range(manifest.piece_count):
            contents = [reader.take(span.size) for span in manifest.file_spans(piece)]
            if (parcel := build_verified_parcel(manifest, piece, b"", contents)) is None:
                return None
            parcels.append(parcel)
        return cls(manifest, parcels)


class Anthology(Manifest):
    """A manifest that lists no files, and that both ends work out from the edition."""

    def __init__(self, catalogue: ShareUri, entries: Iterable[tuple[ShareUri, int]]) -> None:
        """`entries` are the edition's links in order, each with the size that the edition states."""
        self.piece_of: dict[ShareUri, int] = {}
        self._sizes, digest = array("L"), hashlib.sha256(catalogue.info_hash)
        for uri, content_size in entries:
            if (size := uri.manifest_size + content_size) <= PIECE_SIZE and uri not in self.piece_of:
                self.piece_of[uri] = len(self._sizes)
                self._sizes.append(size)
                digest.update(uri.encode() + size.to_bytes(4))
        self._uris = [*self.piece_of]
        self.encoded = b"lanternfish anthology" + digest.digest()
        self.uri = ShareUri.for_manifest(self.encoded)
        self.name, self.files, self.is_folder = "small collections", (), True
        self.total_bytes = sum(self._sizes)
        self.piece_count = len(self._sizes)

    def piece_bytes(self, piece: int) -> int:
        return self._sizes[piece]

    parcel_size = piece_bytes

    def open_parcel(self, piece: int, parcel: bytes) -> WholeCollection | None:
        return WholeCollection.decode(self._uris[piece], parcel)
