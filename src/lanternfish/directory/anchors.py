"""Which guards an outbound-only relay keeps links to. They are called its anchors.

Nobody can open a link to such a relay, so a downloader can take it as a middle only behind one of its
anchors. The relay and the downloader work out the same answer from the list, and never exchange it.

Each pair of an outbound-only relay and a guard has a fixed random number. The guard is an anchor if that
number is below a threshold, which grows with the guard's capacity. So a change in the list moves few anchors,
and a downloader needs to look only at the pairs that include its own guards.
"""

import hashlib

from lanternfish.directory.relays import Relay, RelayList, Side
from lanternfish.directory.versions import OUTBOUND_PROTOCOL

MEAN_ANCHORS_PER_RELAY = 44  # of one relay, on average. Each costs it a cell in every keepalive interval

# A relay keeps a few more links than downloaders count on, since their lists may be older than its own.
EXTRA_ANCHORS_FACTOR = 1.1


class Anchors:
    """The anchors of every outbound-only relay in one list."""

    def __init__(self, listed: RelayList) -> None:
        self._outbound = listed.outbound
        self._candidates = [relay for relay in listed.relays if _can_anchor(relay)]
        self._capacity = sum(relay.capacity for relay in self._candidates)

    def of(self, relay_id: bytes) -> list[Relay]:
        """The guards that this outbound-only relay must keep links to."""
        return [guard for guard in self._candidates if self._is_anchor(guard, relay_id, EXTRA_ANCHORS_FACTOR)]

    def anchored_at(self, guard: Relay) -> list[Relay]:
        """The outbound-only relays that this guard can extend a circuit to."""
        if not _can_anchor(guard) or not self._capacity:
            return []
        return [relay for relay in self._outbound if self._is_anchor(guard, relay.id, 1)]

    def anchor_probability(self, guard: Relay) -> float:
        """The chance that this guard is an anchor of any one outbound-only relay."""
        return min(1, MEAN_ANCHORS_PER_RELAY * guard.capacity / max(1, self._capacity))

    def _is_anchor(self, guard: Relay, relay_id: bytes, margin: float) -> bool:
        number = int.from_bytes(hashlib.sha256(b"lanternfish anchor" + relay_id + guard.id).digest()[:4])
        return number * self._capacity < margin * (MEAN_ANCHORS_PER_RELAY * guard.capacity << 32)


def _can_anchor(relay: Relay) -> bool:
    """Stability does not count, because users ignore it too where few relays last."""
    return relay.side is Side.DOWNLOAD and relay.protocols.newest >= OUTBOUND_PROTOCOL
