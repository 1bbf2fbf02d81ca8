"""Delay padding: on request, a guard pads its round trip to the middle relay to a fixed value.

An attacker at a circuit's last hop sees the middle relay, and can measure the round trip to the user. Round
trips through a few different middle relays are enough to identify the guard by triangulation. The guard
therefore delays each cell, in each direction, by half of the difference between `PADDED_RTT_S` and the link's
real round-trip time.
"""

import heapq
import itertools
from collections.abc import Callable

from lanternfish.host import Host, budget
from lanternfish.link import CellKind, Link
from lanternfish.onion.handshake import HopHandshake
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.relay.hop import HopTable

# A guard pads its round trip to the middle relay up to this value, the longest that the network is designed
# for. A longer round trip is not hidden.
PADDED_RTT_S = 0.3
# When a relay is delaying more cells than this, the cell that is due next is sent early.
MAX_DELAYED_CELLS = budget.DELAYED_CELLS.max_entries

DeliverCellCallback = Callable[[CellKind, bytes, float], None]


class DelayLine:
    """The queue of cells that a guard is delaying to pad their circuits' round-trip times."""

    def __init__(self, host: Host) -> None:
        self._heap: list[tuple[float, int, DeliverCellCallback, CellKind, bytes]] = []
        self._order = itertools.count()
        self._timer = host.timer(self._deliver_due)

    def __len__(self) -> int:
        return len(self._heap)

    def hold(self, due: float, deliver: DeliverCellCallback, kind: CellKind, body: bytes, now: float) -> None:
        heapq.heappush(self._heap, (due, next(self._order), deliver, kind, body))
        self._timer.set_no_later_than(due)
        if len(self._heap) > MAX_DELAYED_CELLS:
            _, _, deliver, kind, body = heapq.heappop(self._heap)
            deliver(kind, body, now)

    def _deliver_due(self, now: float) -> None:
        heap = self._heap
        while heap and heap[0][0] <= now:
            _, _, deliver, kind, body = heapq.heappop(heap)
            deliver(kind, body, now)
        if heap:
            self._timer.set(heap[0][0])


class PaddedForwardingHop(ForwardingHop):
    """A circuit's state at a guard that delays its cells, to hide the distance to the middle relay."""

    __slots__ = ("_delay", "_line")

    def __init__(
        self,
        table: HopTable,
        link: Link,
        circuit_id: int,
        proposed: HopHandshake,
        now: float,
        line: DelayLine,
    ) -> None:
        super().__init__(table, link, circuit_id, proposed, now)
        self._line = line
        # The delay added to each cell. It is set when the link handshake finishes, before any cell is
        # forwarded.
        self._delay = 0.0

    def on_cell(self, kind: CellKind, body: bytes, now: float) -> None:
        self._line.hold(now + self._delay, super().on_cell, kind, body, now)

    def _backward(self, kind: CellKind, body: bytes, now: float) -> None:
        self._line.hold(now + self._delay, super()._backward, kind, body, now)

    def _rtt(self) -> float:
        """Returns the padded round-trip time, because the user's peer is told a figure based on it."""
        return max(super()._rtt(), PADDED_RTT_S)

    def _proceed(self, now: float) -> None:
        # The delay is computed from this user's own handshake. The link's running estimate improves when
        # other users share the link, and would reveal their presence.
        assert self._handshake.rtt is not None
        self._delay = max(0.0, PADDED_RTT_S - self._handshake.rtt) / 2
        # The handshake's duration is padded too, because the time taken to extend a circuit can also be
        # measured.
        due = max(now, self._handshake.began_at + PADDED_RTT_S) + self._delay
        self._table.host.timer(super()._proceed, due)
