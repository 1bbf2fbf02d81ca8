"""Works out where a relay stands on the ring for any topic, under each of the lists that it has held lately.

After a change of the list, some nodes go by the old ring for a while, and seeders have yet to announce at the
new one. Only a relay that belongs to both can then say that a topic has nothing more.
"""

import math
from bisect import bisect_right
from dataclasses import dataclass, field

from lanternfish.directory import RelayList
from lanternfish.directory.client import DirectoryClient
from lanternfish.rendezvous.ring_place import TOPIC_RING_SIZE, RingPlace
from lanternfish.rendezvous.topic import RING_POSITION_SIZE

# A relay that is catching up can be given lists in quick succession. Beyond this many, it keeps the oldest
# and the latest ones.
MAX_RECENT_LISTS = 8
_RING_LENGTH = 1 << 8 * RING_POSITION_SIZE


@dataclass(frozen=True, slots=True)
class _Arc:
    """The part of one day's ring that ends at this relay."""

    ring_size: int
    own: int | None = None  # The relay's position, unless it is not on the ring.
    distances: tuple[int, ...] = ()  # How far before it each of its nearest predecessors stands.

    def index_for(self, position: bytes) -> int:
        if self.own is None:
            return TOPIC_RING_SIZE
        return bisect_right(self.distances, (self.own - int.from_bytes(position)) % _RING_LENGTH)


@dataclass(slots=True)
class _RecentList:
    """A list, with the arcs that have been asked about. None stands for the lists that the relay missed."""

    listed: RelayList | None
    forget_at: float = math.inf
    arcs: dict[bytes, _Arc] = field(default_factory=dict)  # By the shared random value, of which it has few.

    def arc(self, day: int, relay_id: bytes) -> _Arc:
        if self.listed is None:
            return _Arc(0)
        if (value := self.listed.shared_random.value_for_day(day)) not in self.arcs:
            ring = [(int.from_bytes(at), relay.id) for at, relay in self.listed.arrange_ring(value)]
            size, arc = min(len(ring), TOPIC_RING_SIZE), None
            for index, (own, id) in enumerate(ring):
                if id == relay_id:
                    steps = range(1, min(len(ring), TOPIC_RING_SIZE + 1))
                    arc = _Arc(size, own, tuple((own - ring[index - n][0]) % _RING_LENGTH for n in steps))
            self.arcs[value] = arc or _Arc(size)
        return self.arcs[value]


class OwnPlaces:
    """Follows a relay's lists from the moment that they are verified, even if they cannot be saved."""

    def __init__(self, directory_client: DirectoryClient, relay_id: bytes) -> None:
        self._directory_client = directory_client
        self._relay_id = relay_id
        self._recent = [_RecentList(directory_client.current)]
        directory_client.on_list_verified.append(self._follow)

    def place(self, day: int, position: bytes, now: float) -> RingPlace:
        self._recent = [one for one in self._recent if now < one.forget_at]
        *earlier, newest = arcs = [one.arc(day, self._relay_id) for one in self._recent]
        return RingPlace(
            max(1, *(arc.ring_size for arc in arcs)),
            newest.index_for(position),
            any(arc.index_for(position) == TOPIC_RING_SIZE for arc in earlier),
            self._directory_client.consensus.header.counter,
        )

    def _follow(self, listed: RelayList, now: float) -> None:
        last, client = self._recent[-1], self._directory_client
        before = last.listed
        if before and (before.relays, before.shared_random) == (listed.relays, listed.shared_random):
            last.listed = listed
            return
        # Nobody can have used the ring of a list without relays, nor any before a network's first list.
        was_in_use = before.relays if before else 0 < client.consensus.header.founded < listed.serial
        last.forget_at = now + client.changeover_s if was_in_use else now
        self._recent = [one for one in self._recent if now < one.forget_at] + [_RecentList(listed)]
        del self._recent[1 : 1 - MAX_RECENT_LISTS]
