"""A lookup for an owner that concludes something from what is missing, such as that no edition is newer.

A relay that was cut off has missed what was announced meanwhile, and does not know it. So this lookup reads
so many of a topic's replicas and reserves that one of them must be among any four that hold a descriptor.
It counts only those that belong to the ring by their own lists too (`ring_place.py`).
"""

import math
from collections.abc import Callable, Container
from typing import Any, Literal

from lanternfish.directory import Relay
from lanternfish.directory.client import DirectoryClient
from lanternfish.host import Host
from lanternfish.manifest import ShareUri
from lanternfish.onion import CircuitManager
from lanternfish.rendezvous.client.lookup import (
    EMPTY_RING_RELAY_ROTATION_INTERVAL_S,
    FAST_POLL_INTERVAL_S,
    PARALLEL_RING_READERS,
    SLOW_POLL_INTERVAL_S,
    DescriptorLookup,
    _RingReader,
)
from lanternfish.rendezvous.client.seen_descriptors import DescriptorT
from lanternfish.rendezvous.messages import DescriptorPage
from lanternfish.rendezvous.ring_place import TOPIC_RING_SIZE, RingPlace
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS, Topic

# The silent ring relays are given up once the others have gone on answering for this long.
QUORUM_PATIENCE_S = 25.0
# A longer pause between two pages counts as only this long, since the node's own line may have been down.
LONGEST_COUNTED_PAUSE_S = 1.5 * FAST_POLL_INTERVAL_S
# Besides the usual readers, which stay at the replicas, this many visit the relays that are still unheard.
VISITORS = 2
# Hundreds of watchers make a topic hot. Each of their readers then pauses for about this long between brief
# visits, so that 99 watchers in a hundred hear of a change within 45 s.
HOT_WATCH_PAUSE_S = 50.0
# The lookup believes that the ring is changing only if this many relays say so.
CHANGEOVER_WITNESSES = 2
# If replicas go on saying that a newer list has replaced them for this fraction of a changeover, the user's
# guards or its disk are keeping that list from it. The lookup then reads the whole ring again.
OUTDATED_AFTER_CHANGEOVER_FRACTION = 1 / 3

# Why a lookup needs to wait no longer. Only a quorum shows that nothing was missed. Otherwise no path leads
# to the relays that have not answered, or they have had their time.
Ending = Literal["quorum", "all in reach", "patience"]


class QuorumLookup(DescriptorLookup[DescriptorT]):
    """Watches a topic, and tells which relays have given all that they have. A refilling one never counts."""

    needs_whole_answer = True
    hot_topic_long_pause_s = HOT_WATCH_PAUSE_S

    def __init__(
        self,
        host: Host,
        circuits: CircuitManager,
        directory_client: DirectoryClient,
        uri: ShareUri,
        now: float,
        decode: Callable[[bytes], DescriptorT],
        on_descriptor: Callable[[DescriptorT, float], object],
    ) -> None:
        super().__init__(host, circuits, directory_client, uri, now, decode, on_descriptor)
        self._answerers: dict[bytes, None] = {}
        self._places: dict[bytes, RingPlace] = {}  # What each of the ring's relays last said of its place.
        self._had_quorum = self._has_met_changeover = False
        self._reread_at = math.inf
        self._is_outdated = False  # Whether the ring is being read again, since the list seems outdated.
        self._last_page_at = math.inf
        self._patience_left_s = QUORUM_PATIENCE_S
        self._readers += [_Visitor(self, now) for _ in range(VISITORS)]

    def answerers(self, now: float) -> frozenset[bytes]:
        """Returns the ids of the topic's replicas and reserves that have been read to their end."""
        ring = self._replicas_and_reserves(self._topic(now))
        return frozenset(relay.id for relay in ring if relay.id in self._answerers)

    def ending(self, now: float) -> Ending | None:
        """Returns why there is no need to wait for more relays, or None if there is.

        The lookup goes on until it has a quorum. That stands, unless the ring has moved and left it behind.
        """
        if not self.answered:
            return None
        ring = self._replicas_and_reserves(self._topic(now))
        if self._had_quorum or self._is_quorum(self._answerers, ring):
            return "quorum"
        unheard = [
            relay for relay in ring if relay.id not in self._answerers or self._has_outgrown(relay.id, ring)
        ]
        paths = self._circuits.paths
        guards = [guard for guard, _ in paths.lanes_in_use(now)]
        if (ring and guards) and not any(
            paths.path_from_guard(guard, now, last=relay) for guard in guards for relay in unheard
        ):
            return "all in reach"  # The others are the guard or the middle of each of a seeder's lanes.
        longer_s = self._directory_client.changeover_s * self._has_met_changeover
        return "patience" if self._patience_left_s + longer_s <= 0 else None

    @property
    def has_read_everything(self) -> bool:
        """Whether each usual reader has found descriptors at a different relay, and read to their end."""
        return all(reader.is_up_to_date for reader in self._readers[:PARALLEL_RING_READERS])

    def _replicas_and_reserves(self, topic: Topic) -> list[Relay]:
        return self._ring(topic, TOPIC_RING_SIZE)

    def _has_heard_enough(self, now: float) -> bool:
        return self._is_quorum(self._answerers, self._replicas_and_reserves(self._topic(now)))

    def _is_quorum(self, ids: Container[bytes], ring: list[Relay]) -> bool:
        """A relay that knows of a longer ring than ours counts only in a quorum that would do there."""
        own_size = min(len(ring), TOPIC_RING_SIZE)
        sizes = [self._ring_size_at(relay.id) for relay in ring if relay.id in ids]
        # A publisher reaches fewer than four relays of a tiny network, so three are read even there.
        least = min(PARALLEL_RING_READERS, len(ring) - 1)
        return bool(ring) and any(
            sum(one <= size for one in sizes)
            >= max(least, len(ring) + size - own_size - DESCRIPTOR_REPLICAS + 1)
            for size in range(own_size, TOPIC_RING_SIZE + 1)
        )

    def _ring_size_at(self, relay_id: bytes) -> int:
        return place.ring_size if (place := self._places.get(relay_id)) else 0

    def _has_outgrown(self, relay_id: bytes, ring: list[Relay]) -> bool:
        held, place = self._directory_client.current, self._places.get(relay_id)
        return bool(held and place and place.has_outgrown(len(ring), held))

    def _disputes(self, relay_id: bytes, ring: list[Relay]) -> bool:
        """Whether a relay's lists differ from ours, so that its next answer may count for more."""
        place = self._places.get(relay_id)
        return place is not None and not (place.is_in_every_ring and place.ring_size <= len(ring))

    def _note_page(self, reader: _RingReader, page: DescriptorPage, is_last: bool, now: float) -> None:
        if page.refilling:
            return
        # A reserve usually has nothing, and so says nothing about the replicas.
        self.answered |= not isinstance(reader, _Visitor)
        if self.answered:
            self._patience_left_s -= min(max(0, now - self._last_page_at), LONGEST_COUNTED_PAUSE_S)
            self._last_page_at = now
        if reader._topic != self._topic(now):
            return
        ring = self._replicas_and_reserves(reader._topic)
        usual = ring[:TOPIC_RING_SIZE]  # A further replica stands beyond them by any list.
        places = self._places | {reader.relay_id: page.place}
        self._places = {relay.id: place for relay in usual if (place := places.get(relay.id))}
        self._has_met_changeover |= (
            sum(self._disputes(id, ring) for id in self._places) >= CHANGEOVER_WITNESSES
        )
        outside = (id for id, place in self._places.items() if not place.is_in_every_ring)
        heard = {*self._answerers, reader.relay_id if is_last else b""}.difference(outside)
        self._answerers = {relay.id: None for relay in ring if relay.id in heard}
        self._notice_outdated_list(ring, now)
        self._had_quorum |= self._has_heard_enough(now)

    def _notice_outdated_list(self, ring: list[Relay], now: float) -> None:
        """Withdraws the quorum if so many relays have left the ring that the others could not form one."""
        held = self._directory_client.current
        assert held
        ahead = {id: place for id, place in self._places.items() if place.counter > held.counter}
        gone = {id for id, place in ahead.items() if not place.is_in_every_ring}
        replaced = [
            one
            for one in ring[:DESCRIPTOR_REPLICAS]
            if one.id in ahead
            and (self._disputes(one.id, ring) or ahead[one.id].has_left(DESCRIPTOR_REPLICAS, held))
        ]
        if len(replaced) < CHANGEOVER_WITNESSES:
            self._reread_at, self._is_outdated = math.inf, False
            return
        pause_s = OUTDATED_AFTER_CHANGEOVER_FRACTION * self._directory_client.changeover_s
        self._reread_at = min(self._reread_at, now + pause_s)
        if now >= self._reread_at:
            self._reread_at, self._is_outdated, self._answerers = now + 2 * pause_s, True, {}
            for visitor in self._readers[PARALLEL_RING_READERS:]:
                visitor.poll_now()
        remaining = {relay.id for relay in ring} - gone
        if self._had_quorum and self._is_outdated and not self._is_quorum(remaining, ring):
            self._had_quorum, self._patience_left_s = False, QUORUM_PATIENCE_S


class _Visitor(_RingReader):
    """Reads one unheard relay after another, the reserves first, until the lookup has a quorum."""

    _lookup: QuorumLookup[Any]

    def __init__(self, lookup: QuorumLookup[Any], now: float) -> None:
        super().__init__(lookup, now, rotates=False)
        self._first = False
        self._tried_at = now

    def _candidates(self, now: float) -> list[Relay]:
        lookup = self._lookup
        ring = lookup._replicas_and_reserves(self._topic)
        settled = (id for id in lookup._answerers if not lookup._disputes(id, ring))
        passed = {*settled, *(reader.relay_id for reader in lookup._readers)}
        reserves_first = ring[DESCRIPTOR_REPLICAS:] + ring[:DESCRIPTOR_REPLICAS]
        return sorted(
            (relay for relay in reserves_first if relay.id not in passed),
            key=lambda relay: max(now, lookup._avoided_until.get(relay.id, now)),
        )

    def _should_move(self, now: float) -> bool:
        is_idle = not self._found and now > self._built_at + EMPTY_RING_RELAY_ROTATION_INTERVAL_S
        return is_idle or super()._should_move(now)

    def _build(self, now: float) -> None:
        lookup = self._lookup
        needs_more = lookup._is_outdated or not lookup._had_quorum
        if lookup.answered and (not needs_more or lookup._has_heard_enough(now)):
            return
        # Once the owner has been told that the others are silent, they are tried only now and then.
        if lookup.ending(now) not in (None, "quorum") and now < self._tried_at + SLOW_POLL_INTERVAL_S:
            self._timer.set(self._tried_at + SLOW_POLL_INTERVAL_S)
            return
        self._tried_at = now
        super()._build(now)

    def _read(self, encoded: bytes, now: float) -> None:
        lookup, relay_id = self._lookup, self.relay_id
        super()._read(encoded, now)
        if is_disputing := lookup._disputes(relay_id, lookup._replicas_and_reserves(self._topic)):
            lookup._avoided_until[relay_id] = now + lookup._directory_client.changeover_s
        if (is_disputing or relay_id in lookup._answerers) and not lookup._closed:
            self._leave(FAST_POLL_INTERVAL_S, now)  # The usual readers may complete the quorum meanwhile.
