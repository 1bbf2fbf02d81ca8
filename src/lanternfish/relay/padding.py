"""A guard makes the round trip to the middle the same for every circuit that asks for it.

A stranger at a circuit's last hop sees the middle, and can time the user. The round trips through a few
middles are enough to pick their guard out of all the relays, as a few distances fix a position. So the guard
holds each cell, in each direction, for half of what its link falls short of `PADDED_RTT_S`.
"""

import heapq
import itertools
from collections.abc import Callable

from lanternfish.host import Host, budget
from lanternfish.link import Kind, Link
from lanternfish.onion.handshake import Proposed
from lanternfish.relay.forwarding import ForwardingHop
from lanternfish.relay.hop import HopTable

PADDED_RTT_S = 0.3  # the longest link that we design for. A longer one shows by how much it is longer
MAX_DELAYED_CELLS = budget.DELAYED_CELLS.entries  # beyond it, the cell that is due next leaves early

Deliver = Callable[[Kind, bytes, float], None]


class DelayLine:
    """The cells that one relay is holding back."""

    def __init__(self, host: Host) -> None:
        self._heap: list[tuple[float, int, Deliver, Kind, bytes]] = []
        self._order = itertools.count()
        self._timer = host.timer(self._deliver_due)

    def __len__(self) -> int:
        return len(self._heap)

    def hold(self, due: float, deliver: Deliver, kind: Kind, body: bytes, now: float) -> None:
        heapq.heappush(self._heap, (due, next(self._order), deliver, kind, body))
        self._timer.set_by(due)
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
    __slots__ = ("_delay", "_line")

    def __init__(
        self, table: HopTable, link: Link, circuit_id: int, proposed: Proposed, now: float, line: DelayLine
    ) -> None:
        super().__init__(table, link, circuit_id, proposed, now)
        self._line = line
        self._delay = 0.0  # set by the handshake, before which nothing is passed on

    def on_cell(self, kind: Kind, body: bytes, now: float) -> None:
        self._line.hold(now + self._delay, super().on_cell, kind, body, now)

    def _backward(self, kind: Kind, body: bytes, now: float) -> None:
        self._line.hold(now + self._delay, super()._backward, kind, body, now)

    def _rtt(self) -> float:
        """The padded round trip. The originator's peer is told a figure that is based on this."""
        return max(super()._rtt(), PADDED_RTT_S)

    def _proceed(self, now: float) -> None:
        # This uses the user's own handshake. The link's estimate improves when others use it, and would show
        # that they do.
        assert self._handshake.rtt is not None
        self._delay = max(0.0, PADDED_RTT_S - self._handshake.rtt) / 2
        # The wait for that handshake can be timed too.
        due = max(now, self._handshake.began_at + PADDED_RTT_S) + self._delay
        self._table.host.timer(super()._proceed, due)
