"""Computes the anchors of an outbound-only relay: the guards to which that relay keeps links open.

An outbound-only relay is behind NAT or a firewall, so no other node can open a link to it. A downloader can
use such a relay as a middle hop only after one of its anchors. The relay and the downloader each compute the
anchors from the consensus, and never exchange them.

Each pair of an outbound-only relay and a guard has a fixed pseudorandom number. The guard is an anchor if
that number is below a threshold, which grows with the guard's capacity. A change in the consensus therefore
moves few anchors, and a downloader needs to examine only the pairs that include its own guards.
"""

import hashlib

from lanternfish.directory.relays import Relay, RelayList, Side
from lanternfish.directory.versions import SUPPORTED_PROTOCOL_VERSIONS

# This value sets how many guards are assigned to each outbound-only relay as its anchors, on average. The
# relay keeps a link open to each of them, at the cost of one cell per link and keepalive interval.
TARGET_ANCHOR_GUARDS_PER_RELAY = 44

# An outbound-only relay keeps this many times the links that downloaders expect it to have, because a
# downloader's consensus may be older than the relay's.
ANCHOR_GUARD_SURPLUS_FACTOR = 1.1


class AnchorGuardAssignment:
    """Computes which guards each outbound-only relay in one consensus keeps links to."""

    def __init__(self, listed: RelayList) -> None:
        self._outbound = listed.outbound
        self._candidates = [relay for relay in listed.relays if _can_anchor(relay)]
        self._capacity = sum(relay.capacity for relay in self._candidates)

    def guards_for_relay(self, relay_id: bytes) -> list[Relay]:
        """Returns the guards to which the given outbound-only relay must keep links open."""
        return [
            guard
            for guard in self._candidates
            if self._is_anchor(guard, relay_id, ANCHOR_GUARD_SURPLUS_FACTOR)
        ]

    def relays_anchored_at(self, guard: Relay) -> list[Relay]:
        """Returns the outbound-only relays to which the given guard can extend a circuit."""
        if not _can_anchor(guard) or not self._capacity:
            return []
        return [relay for relay in self._outbound if self._is_anchor(guard, relay.id, 1)]

    def anchor_probability(self, guard: Relay) -> float:
        """Returns the probability that any one outbound-only relay keeps a link open to the given guard."""
        return min(1, TARGET_ANCHOR_GUARDS_PER_RELAY * guard.capacity / max(1, self._capacity))

    def _is_anchor(self, guard: Relay, relay_id: bytes, margin: float) -> bool:
        number = int.from_bytes(hashlib.sha256(b"lanternfish anchor" + relay_id + guard.id).digest()[:4])
        return number * self._capacity < margin * (TARGET_ANCHOR_GUARDS_PER_RELAY * guard.capacity << 32)


def _can_anchor(relay: Relay) -> bool:
    """Whether outbound-only relays may keep links to this relay as their anchor.

    The stable flag is not required, because users also accept unstable guards on a network that has few
    stable relays.
    """
    return relay.side is Side.DOWNLOAD and relay.protocols.overlaps(SUPPORTED_PROTOCOL_VERSIONS)
