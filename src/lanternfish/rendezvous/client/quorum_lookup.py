"""A lookup for an owner that concludes something from what is missing, such as that no edition is newer.

A relay that was cut off has missed what was announced meanwhile, and does not know it. So this lookup reads
so many of a topic's replicas and reserves that one of them must be among any four that hold a descriptor.
"""

import math
from collections.abc import Callable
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
    DescriptorLookup,
    _RingReader,
)
from lanternfish.rendezvous.client.seen_descriptors import DescriptorT
from lanternfish.rendezvous.messages import DescriptorPage
from lanternfish.rendezvous.topic import DESCRIPTOR_REPLICAS, RESERVE_DESCRIPTOR_REPLICAS, Topic

# The silent ring relays are given up once the others have gone on answering for this long.
QUORUM_PATIENCE_S = 25.0
# A longer pause between two pages counts as only this long, since the node's own line may have been down.
LONGEST_COUNTED_PAUSE_S = 1.5 * FAST_POLL_INTERVAL_S
# Besides the usual readers, which stay at the replicas, this many visit the relays that are still unheard.
VISITORS = 2
# Hundreds of watchers make a topic hot. Each of their readers then pauses for about this long between brief
# visits, so that 99 watchers in a hundred hear of a change within 45 s.
HOT_WATCH_PAUSE_S = 50.0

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
        self._last_page_at = math.inf
        self._patience_left_s = QUORUM_PATIENCE_S
        self._readers += [_Visitor(self, now) for _ in range(VISITORS)]

    def answerers(self, now: float) -> frozenset[bytes]:
        """Returns the ids of the topic's replicas and reserves that have been read to their end."""
        ring = self._replicas_and_reserves(self._topic(now))
        return frozenset(relay.id for relay in ring if relay.id in self._answerers)

    def ending(self, now: float) -> Ending | None:
        """Returns why there is no need to wait for more relays, or None if there is."""
        if not self.answered:
            return None
        ring = self._replicas_and_reserves(self._topic(now))
        unheard = [relay for relay in ring if relay.id not in self._answerers]
        # A publisher reaches fewer than four relays of a tiny network, so three are read even there.
        is_enough = len(ring) - len(unheard) >= min(PARALLEL_RING_READERS, len(ring) - 1)
        if ring and is_enough and len(unheard) < DESCRIPTOR_REPLICAS:
            return "quorum"
        paths = self._circuits.paths
        guards = [guard for guard, _ in paths.lanes_in_use(now)]
        if (ring and guards) and not any(
            paths.path_from_guard(guard, now, last=relay) for guard in guards for relay in unheard
        ):
            return "all in reach"  # The others are the guard or the middle of each of a seeder's lanes.
        return "patience" if self._patience_left_s <= 0 else None

    @property
    def has_read_everything(self) -> bool:
        """Whether each usual reader has found descriptors at a different relay, and read to their end."""
        return all(reader.is_up_to_date for reader in self._readers[:PARALLEL_RING_READERS])

    def _replicas_and_reserves(self, topic: Topic) -> list[Relay]:
        return self._ring(topic, DESCRIPTOR_REPLICAS + RESERVE_DESCRIPTOR_REPLICAS)

    def _note_page(self, reader: _RingReader, page: DescriptorPage, is_last: bool, now: float) -> None:
        if page.refilling:
            return
        # A reserve usually has nothing, and so says nothing about the replicas.
        self.answered |= not isinstance(reader, _Visitor)
        if self.answered:
            self._patience_left_s -= min(max(0, now - self._last_page_at), LONGEST_COUNTED_PAUSE_S)
            self._last_page_at = now
        if is_last and reader._topic == self._topic(now):
            ring = self._replicas_and_reserves(reader._topic)
            heard = {*self._answerers, reader.relay_id}
            self._answerers = {relay.id: None for relay in ring if relay.id in heard}


class _Visitor(_RingReader):
    """Reads one unheard relay after another, the reserves first, until the lookup has its ending."""

    _lookup: QuorumLookup[Any]

    def __init__(self, lookup: QuorumLookup[Any], now: float) -> None:
        super().__init__(lookup, now, rotates=False)
        self._first = False

    def _candidates(self, now: float) -> list[Relay]:
        lookup = self._lookup
        ring = lookup._replicas_and_reserves(self._topic)
        passed = {*lookup._answerers, *(reader.relay_id for reader in lookup._readers)}
        reserves_first = ring[DESCRIPTOR_REPLICAS:] + ring[:DESCRIPTOR_REPLICAS]
        return sorted(
            (relay for relay in reserves_first if relay.id not in passed),
            key=lambda relay: max(now, lookup._avoided_until.get(relay.id, now)),
        )

    def _should_move(self, now: float) -> bool:
        is_idle = not self._found and now > self._built_at + EMPTY_RING_RELAY_ROTATION_INTERVAL_S
        return is_idle or super()._should_move(now)

    def _build(self, now: float) -> None:
        if not self._lookup.ending(now):
            super()._build(now)

    def _read(self, encoded: bytes, now: float) -> None:
        relay_id = self.relay_id
        super()._read(encoded, now)
        if relay_id in self._lookup._answerers and not self._lookup._closed:
            self._leave(FAST_POLL_INTERVAL_S, now)  # The usual readers may complete the quorum meanwhile.
