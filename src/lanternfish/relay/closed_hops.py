"""Retransmits a middle relay's DESTROY if the guard keeps sending on a recently closed circuit.

Each closed circuit has its own small allowance of retransmissions. If they used the shared rate limit in
`UnknownCircuits`, a last hop could observe that limit to see how long the guard kept sending, and so measure
the round trip between the guard and the middle relay.
"""

import math
from dataclasses import dataclass

from lanternfish.host import budget, evict_oldest_entries
from lanternfish.link import CellKind, Link

# When more closed circuits than this are remembered, the oldest is forgotten.
MAX_CLOSED_HOPS = budget.CLOSED_HOPS.max_entries
MAX_DESTROY_REPEATS = 4
MIN_DESTROY_INTERVAL_S = 0.25


@dataclass(slots=True)
class _Repeats:
    left: int = MAX_DESTROY_REPEATS
    sent_at: float = -math.inf


class ClosedHops:
    """Remembers the circuits that a middle relay closed recently, so that it can repeat their DESTROY."""

    def __init__(self) -> None:
        # Keyed by a hash of the link's address and the circuit id, which takes less memory than the pair
        # itself.
        self._repeats: dict[int, _Repeats] = {}

    def add(self, link: Link, circuit_id: int) -> None:
        self._repeats[hash((link.address, circuit_id))] = _Repeats()
        evict_oldest_entries(self._repeats, MAX_CLOSED_HOPS)

    def repeat_destroy(self, link: Link, circuit_id: int, now: float) -> None:
        repeats = self._repeats.get(hash((link.address, circuit_id)))
        if repeats and repeats.left and now >= repeats.sent_at + MIN_DESTROY_INTERVAL_S:
            repeats.left -= 1
            repeats.sent_at = now
            link.create_flow_queue(circuit_id).push(CellKind.DESTROY, b"", now)
