"""Repeats a middle's DESTROY, if the guard goes on sending on a circuit that the middle has lately ended.

Each hop has a few repeats of its own. If they came from the ration in `UnknownCircuits`, a last hop could
watch that ration to see for how long a guard's cells kept coming, and so time the guard's link to the middle.
"""

import math
from dataclasses import dataclass

from lanternfish.host import budget, trim
from lanternfish.link import Kind, Link

MAX_CLOSED_HOPS = budget.CLOSED_HOPS.entries  # then the oldest is forgotten
MAX_DESTROY_REPEATS = 4
MIN_DESTROY_INTERVAL_S = 0.25


@dataclass(slots=True)
class _Repeats:
    left: int = MAX_DESTROY_REPEATS
    sent_at: float = -math.inf


class ClosedHops:
    def __init__(self) -> None:
        self._repeats: dict[int, _Repeats] = {}  # by a hash, which is smaller than the address

    def add(self, link: Link, circuit_id: int) -> None:
        self._repeats[hash((link.address, circuit_id))] = _Repeats()
        trim(self._repeats, MAX_CLOSED_HOPS)

    def repeat_destroy(self, link: Link, circuit_id: int, now: float) -> None:
        repeats = self._repeats.get(hash((link.address, circuit_id)))
        if repeats and repeats.left and now >= repeats.sent_at + MIN_DESTROY_INTERVAL_S:
            repeats.left -= 1
            repeats.sent_at = now
            link.flow_queue(circuit_id).push(Kind.DESTROY, b"", now)
