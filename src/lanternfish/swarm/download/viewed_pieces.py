"""The verified pieces that were fetched for viewing. They stay in memory, so reading leaves no record."""

from collections.abc import Collection

from lanternfish.host.bounds import evict_oldest_entries
from lanternfish.manifest import ShareUri

MAX_VIEWED_PIECES = 512  # That is 128 MiB. The least recently used piece is evicted.


class ViewedPieces:
    """One cache for all of a node's collections, on which its viewers and its downloads draw."""

    def __init__(self) -> None:
        self.capacity = MAX_VIEWED_PIECES
        self.awaited: dict[object, Collection[int]] = {}  # The pieces that each open viewer is fetching.
        self._parcels: dict[tuple[ShareUri, int], bytes] = {}

    def add(self, uri: ShareUri, piece: int, parcel: bytes) -> None:
        self._parcels[uri, piece] = parcel
        evict_oldest_entries(self._parcels, self.capacity)

    def get(self, uri: ShareUri, piece: int) -> bytes | None:
        """Returns a piece's parcel if it is here, and marks it as recently used."""
        if (parcel := self._parcels.pop((uri, piece), None)) is not None:
            self._parcels[uri, piece] = parcel
        return parcel

    def among(self, uri: ShareUri, pieces: Collection[int]) -> dict[int, bytes]:
        return {piece: one for (its, piece), one in self._parcels.items() if its == uri and piece in pieces}
