"""The downloader's side of packing: guesses how large a packed parcel will be, and finds who spoiled one."""

import math
from typing import NamedTuple

from lanternfish.host import evict_oldest_entries
from lanternfish.swarm.download.connection import PeerState
from lanternfish.swarm.messages import CHUNKS_IN_PARCEL
from lanternfish.swarm.packed_parcel import pack_parcel

MAX_REMEMBERED_SIZES = 64  # Beyond this, the oldest is forgotten.
# A guess that is too high costs at most a cell, and one that is too low delays the piece by a round trip.
FORECAST_MARGIN = 1.05
# No guess is lower. This bounds how much memory the chunks in flight can take once they are unpacked.
MIN_FORECAST_FRACTION = 1 / 8


class SizeForecast:
    """Expects a parcel to shrink like the nearest recent one, which is probably part of the same file.

    Chunks are requested before the seeder has said how many there are. Requests for chunks that do not exist
    would take the place of real ones, and leave the connection idle.
    """

    def __init__(self) -> None:
        self._fractions: dict[int, float] = {}  # It stays empty until a parcel arrives packed.

    def record(self, number: int, fraction: float) -> None:
        if self._fractions or fraction < 1:
            self._fractions[number] = max(fraction, MIN_FORECAST_FRACTION)
            evict_oldest_entries(self._fractions, MAX_REMEMBERED_SIZES)

    def expected_chunks(self, number: int, plain_chunks: int) -> int:
        nearest = min(self._fractions, key=lambda other: abs(other - number), default=number)
        return min(plain_chunks, math.ceil(plain_chunks * self._fractions.get(nearest, 1) * FORECAST_MARGIN))


class WrongPacking(NamedTuple):
    """The chunks of a packing that did not yield its parcel, each as its index, its sender and its bytes."""

    label: bytes
    chunks: list[tuple[int, PeerState, bytes]]

    def liars(self, parcel: bytes) -> list[PeerState]:
        """Returns the peers whose chunks differ from our own packing of the verified parcel.

        If our software packs it differently, the chunks prove nothing. Call this on a worker thread.
        """
        packed = pack_parcel(parcel)
        if packed is None or packed.label != self.label:
            return []
        right = dict(enumerate(packed.chunks()))
        if any(index not in right for index, _, _ in self.chunks):
            right |= enumerate(packed.parity().chunks(), CHUNKS_IN_PARCEL)
        return [sender for index, sender, chunk in self.chunks if chunk != right[index]]
