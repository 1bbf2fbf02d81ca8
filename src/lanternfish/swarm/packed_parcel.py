"""Cuts a packed parcel into chunks, each of which begins with a label that identifies the packing.

Compressors differ between versions, so a downloader only combines chunks that have the same label.
"""

import hashlib

from lanternfish.swarm.messages import chunk_count
from lanternfish.wire import packing, parity
from lanternfish.wire.sizes import CHUNK_SIZE, PACKED_CHUNK_SIZE, PACKING_LABEL_SIZE

PLAIN = b""  # Stands for the label of a chunk that is not packed.

# A smaller saving is not worth the downloader's work, or the risk that two seeders' chunks do not combine.
MIN_SAVED_FRACTION = 0.03


class LabelledChunks(bytes):
    """The data chunks or the parity chunks of one packing, each after its label, as they are sent."""

    @classmethod
    def of(cls, label: bytes, chunks: list[bytes]) -> "LabelledChunks":
        return cls(label + label.join(chunks))

    @property
    def label(self) -> bytes:
        return self[:PACKING_LABEL_SIZE]

    def chunks(self) -> list[bytes]:
        return [chunk[PACKING_LABEL_SIZE:] for chunk in parity.padded_chunks(self, CHUNK_SIZE)]

    def parity(self) -> "LabelledChunks":
        return self.of(self.label, parity.compute_parity_chunks(b"".join(self.chunks()), PACKED_CHUNK_SIZE))


def label_chunks(packed: bytes) -> LabelledChunks:
    chunks = parity.padded_chunks(packed, PACKED_CHUNK_SIZE)
    label = len(chunks).to_bytes() + hashlib.sha256(packed).digest()
    return LabelledChunks.of(label[:PACKING_LABEL_SIZE], chunks)


def pack_parcel(parcel: bytes) -> LabelledChunks | None:
    """Returns the packed parcel's chunks, or None if packing does not pay."""
    packed = packing.pack(parcel)
    most_chunks = int((1 - MIN_SAVED_FRACTION) * chunk_count(len(parcel)))
    return label_chunks(packed) if len(packed) <= most_chunks * PACKED_CHUNK_SIZE else None
