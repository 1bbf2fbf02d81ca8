"""Shifts a user's new circuits among its own guards or lanes, by the classes of load that their relays give.

A downloader goes by its guards' classes. A seeder goes by those of its lanes' middle relays, and never by its
guards'. A peer can count the circuits on each lane, and anybody can read every relay's class, so a share that
followed the guard's class would name the guard. The peer knows the middles anyway.

The classes only move circuits among the relays in use, and never bring in another. journal/pinned-hops.md has
the measurements, and the designs that lost.
"""

import math
from collections.abc import Sequence

from lanternfish.directory.relays import Relay
from lanternfish.host import evict_oldest_entries

# A relay's share of circuits follows the square of its room, which halves with every second class.
SHARE_FACTOR_PER_CLASS = 0.5
# Even the most loaded relay keeps this part of its share. Its circuits then still bring news of it, and
# the user's connections do not all end with one relay.
MIN_LOAD_WEIGHT_FACTOR = 0.125
LOAD_PENALTY_DECAY_S = 60.0  # Without news of a relay, its penalty decays by a factor of e in this time.
MAX_REMEMBERED_LOADS = (
    16  # More than a user has guards. The relay that was heard of longest ago is forgotten.
)


class PinnedLoads:
    """The latest class of load of each guard, or of each lane's middle relay."""

    def __init__(self) -> None:
        self._heard: dict[bytes, tuple[int, float]] = {}  # Each relay's class, and when it gave it, by id.

    def record(self, relay: Relay, load: int, now: float) -> None:
        self._heard.pop(relay.id, None)
        self._heard[relay.id] = load, now
        evict_oldest_entries(self._heard, MAX_REMEMBERED_LOADS)

    def weight_factor(self, relay: Relay, in_use: Sequence[Relay], now: float) -> float:
        """Returns a factor of at most 1 on a relay's share, which is lower the more loaded the relay is.

        A relay is compared with the second least loaded one. So one that falsely claims to be idle gets no
        better factor than the best honest one.
        """
        loads = sorted(self._heard[each.id][0] for each in in_use if each.id in self._heard)
        if relay.id not in self._heard or len(loads) < 2:
            return 1
        load, heard_at = self._heard[relay.id]
        excess = max(0, load - loads[1]) * math.exp((heard_at - now) / LOAD_PENALTY_DECAY_S)
        return max(MIN_LOAD_WEIGHT_FACTOR, math.pow(SHARE_FACTOR_PER_CLASS, excess))
