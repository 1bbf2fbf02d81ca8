"""A few relays that a user draws once and then keeps, like Tor's guard sample.

Each new draw is another chance for an attacker's relay. So nothing that happens to a circuit or link changes
a sample. A member is replaced only when the authorities delist it or its term ends, and then at a bounded
rate.
"""

import math
from collections.abc import Callable

from lanternfish.directory.relays import ID_SIZE, Relay
from lanternfish.host import Host
from lanternfish.wire import Malformed, Reader

MAX_REMEMBERED = 24  # delisted members count, as they may return; the oldest of those is forgotten
MIN_TERM = 1 / 3  # of the longest term. Terms differ, so that members do not all leave together


class GuardSample:
    def __init__(self, host: Host, name: str, size: int, term: float, interval: float) -> None:
        """One member may be drawn for each `interval`, with a burst of two whole samples."""
        self.members: list[Relay] = []  # the listed ones, in order of preference
        self._host, self._name = host, name
        self._size, self._term, self._interval = size, term, interval
        self._ends: dict[bytes, int] = {}  # when each term ends, in Unix time, by relay id
        self._paid_until = -math.inf
        reader = Reader(host.recall(name) or b"")
        try:
            self._paid_until = reader.uint(8)
            while reader.remaining:
                id = reader.take(ID_SIZE)
                self._ends[id] = reader.uint(8)
        except Malformed:
            pass  # a first start

    def review(
        self, listed: Callable[[bytes], Relay | None], draw: Callable[[list[Relay]], Relay | None], now: float
    ) -> None:
        """Drops expired members, and fills the sample.

        `draw` is given the members so far, and returns another.
        """
        unix, before = self._host.unix_time(now), self._ends
        self._ends = {id: end for id, end in before.items() if end > unix}
        self.members = [relay for id in self._ends if (relay := listed(id))][: self._size]
        credit = 2 * self._size * self._interval
        # A clock that was once far ahead must not stop all draws until that day comes.
        self._paid_until = min(max(self._paid_until, unix - credit), unix)
        while len(self.members) < self._size and self._paid_until + self._interval <= unix:
            relay = draw(self.members)
            if relay is None:
                break
            self.members.append(relay)
            self._ends[relay.id] = int(unix + self._term * self._host.random.uniform(MIN_TERM, 1))
            self._paid_until += self._interval
        for id in [id for id in self._ends if not listed(id)][: max(0, len(self._ends) - MAX_REMEMBERED)]:
            del self._ends[id]
        if self._ends != before:
            rows = b"".join(id + end.to_bytes(8) for id, end in self._ends.items())
            self._host.remember(self._name, int(max(0, self._paid_until)).to_bytes(8) + rows)
