"""Counts how much of a collection's own bytes has been served, however they were packed or repeated."""

from collections.abc import Callable

from lanternfish.host import evict_oldest_entries, no_op_callback
from lanternfish.manifest import Manifest
from lanternfish.swarm.messages import PARITY_PARCEL_OFFSET, chunk_count, manifest_parcel_count

# Beyond this many pieces under way, the oldest is forgotten, and counts again if more of it is sent.
MAX_PIECES_UNDER_WAY = 512


class ServedContent:
    """Each chunk counts as its share of its piece, until one downloader has been sent the whole piece."""

    def __init__(self, manifest: Manifest) -> None:
        self.total_bytes = 0.0
        # Receives a piece, and the fraction of it that has newly been served.
        self.on_served: Callable[[int, float], object] = no_op_callback
        self._manifest = manifest
        self._manifest_parcels = manifest_parcel_count(manifest.uri)
        self._fractions: dict[tuple[bytes, int], float] = {}  # By downloader's token and piece.

    def count_chunks(self, token: bytes, number: int, chunks: int, packed_chunks: int) -> None:
        """`chunks` is negative to take some back. `packed_chunks` is the length of their packing, if any."""
        if (piece := number % PARITY_PARCEL_OFFSET - self._manifest_parcels) < 0:
            return
        before = self._fractions.pop((token, piece), 0.0)
        after = before + chunks / (packed_chunks or chunk_count(self._manifest.parcel_size(piece)))
        self._fractions[token, piece] = after
        evict_oldest_entries(self._fractions, MAX_PIECES_UNDER_WAY)
        fraction = min(1.0, after) - min(1.0, before)
        self.total_bytes += fraction * self._manifest.piece_bytes(piece)
        self.on_served(piece, fraction)

    def forget_downloaders(self) -> None:
        self._fractions.clear()
