"""Keeps a user away from any relay whose key, subnet or family it has seen listed on both sides.

The authorities refuse such a relay, but they cannot remember every side once most of them have lost their
disks. A relay could then be next to one end of a transfer, and later next to the other. Both ends follow the
lists for as long as the transfer runs, so each remembers the sides for itself.
"""

from lanternfish.directory.relays import Relay, Side, ownership_groups
from lanternfish.host import evict_oldest_entries

# Beyond this many keys, subnets and families on one side, the one that was listed longest ago is forgotten.
MAX_SEEN_PER_SIDE = 50_000


class SeenSides:
    """The keys, subnets and families that each side has had in the lists since the node started."""

    def __init__(self, testing: bool) -> None:
        self._testing = testing
        self._seen: dict[Side, dict[bytes, None]] = {side: {} for side in Side}

    def without_changed_sides(self, relays: list[Relay]) -> list[Relay]:
        """Takes note of a list, and returns its relays but for those that an earlier list had elsewhere.

        An outbound-only relay is never next to a user, so its side does not matter.
        """
        names = [
            [] if relay.outbound_only else [relay.id, *ownership_groups(relay, self._testing)]
            for relay in relays
        ]
        kept = [
            relay
            for relay, own in zip(relays, names, strict=True)
            if self._seen[relay.side.opposite].keys().isdisjoint(own)
        ]
        for relay, own in zip(relays, names, strict=True):
            seen = self._seen[relay.side]
            for name in own:
                seen[name] = seen.pop(name, None)
        for seen in self._seen.values():
            evict_oldest_entries(seen, MAX_SEEN_PER_SIDE)
        return kept
