"""Keeps a user away from any relay whose key, subnet or family it has seen listed on both sides.

The authorities refuse such a relay, but they cannot remember every side once most of them have lost their
disks. A relay could then be next to one end of a transfer, and later next to the other. Both ends follow the
lists for as long as the transfer runs, so each remembers the sides for itself. An end that is new to the
network has nothing to remember, so the other end also hangs up on the relay.
"""

from lanternfish.directory.relays import Relay, RelayList, Side, ownership_groups
from lanternfish.host import Host, evict_oldest_entries
from lanternfish.link import Links
from lanternfish.wire import Address, Reader

SAVED_SEEN_SIDES_KEY = "seen-sides"
# Beyond this many keys, subnets and families on one side, the one that was listed longest ago is forgotten.
MAX_SEEN_PER_SIDE = 50_000


class SeenSides:
    """The keys, subnets and families that each side has had in the lists."""

    def __init__(self, host: Host, links: Links, testing: bool) -> None:
        self._host = host
        self._links = links
        self._testing = testing
        # Each name, with the date of founding in the last list that had it. Only the present founding's names
        # are saved, because a network that is founded again assigns the sides anew.
        self._seen: dict[Side, dict[bytes, int]] = {side: {} for side in Side}
        self._founded: int | None = None
        # The relays of earlier lists to which the user may still have a link.
        self._former: dict[tuple[Address, bytes], Relay] = {}

    def without_changed_sides(self, relays: list[Relay], founded: int) -> list[Relay]:
        """Takes note of a list, and returns its relays but for those that an earlier list had elsewhere."""
        if founded != self._founded:
            self._founded = founded
            self._load(founded)
        kept = [relay for relay in relays if not self._was_on_other_side(relay)]
        has_news = False
        for relay in relays:
            seen = self._seen[relay.side]
            for name in self._names(relay):
                has_news |= seen.pop(name, None) != founded
                seen[name] = founded
        for seen in self._seen.values():
            evict_oldest_entries(seen, MAX_SEEN_PER_SIDE)
        if has_news:
            self._save(founded)
        return kept

    def close_links_to_changed_sides(self, replaced: RelayList, now: float) -> None:
        """Closes the links, and so the circuits, through which any such relay is still next to the user."""
        linked = set(self._links.open_outgoing_addresses())
        still_linked = [relay for relay in self._former.values() if not linked.isdisjoint(relay.addresses)]
        self._former = {(relay.address, relay.key): relay for relay in (*still_linked, *replaced.relays)}
        for relay in filter(self._was_on_other_side, self._former.values()):
            for address in relay.addresses:
                if not self._links.close_if_unused(address, relay.key, now):
                    self._links.connect(address, relay.key, now).close(now)

    def _was_on_other_side(self, relay: Relay) -> bool:
        return not self._seen[relay.side.opposite].keys().isdisjoint(self._names(relay))

    def _names(self, relay: Relay) -> list[bytes]:
        """An outbound-only relay is never next to a user, so its side does not matter."""
        return [] if relay.outbound_only else [relay.id, *ownership_groups(relay, self._testing)]

    def _load(self, founded: int) -> None:
        saved = self._host.load_saved_value(SAVED_SEEN_SIDES_KEY) or b""
        rows = Reader(saved[8:] if saved[:8] == founded.to_bytes(8) else b"")
        while rows.remaining:
            side = Side.SEED if rows.uint(1) else Side.DOWNLOAD
            self._seen[side][rows.take(rows.uint(1))] = founded

    def _save(self, founded: int) -> None:
        rows = (
            bytes([side is Side.SEED, len(name)]) + name
            for side, seen in self._seen.items()
            for name, its_founding in seen.items()
            if its_founding == founded
        )
        self._host.save_value(SAVED_SEEN_SIDES_KEY, founded.to_bytes(8) + b"".join(rows))
