"""Remembers the start of a peer's copy of the manifest by its hashes, when there is no room for its bytes.

The peer can still finish its copy. If the whole then matches the share URI, the hash of each forgotten parcel
is right too, so those parcels can be fetched again from any peers, and verified one by one.
"""

import hashlib
from collections.abc import Iterable

from lanternfish.swarm.download.partial_piece import PartialPiece


class HashedPrefix:
    """The hashes of the first parcels of one unverified copy of the manifest."""

    def __init__(self) -> None:
        self.hashes: list[bytes] = []
        self._running = hashlib.sha256()

    def absorb(self, parts: Iterable[PartialPiece]) -> PartialPiece | None:
        """Adds the complete parts that follow the prefix. Returns the next part, if that has been begun."""
        by_number = {part.number: part for part in parts}
        while (part := by_number.get(len(self.hashes))) and not part.lacking:
            parcel = part.assemble_parcel()
            self._running.update(parcel)
            self.hashes.append(hashlib.sha256(parcel).digest())
        return part

    def hash_with(self, rest: bytes) -> bytes:
        """Returns the hash of the prefix followed by `rest`."""
        whole = self._running.copy()
        whole.update(rest)
        return whole.digest()
