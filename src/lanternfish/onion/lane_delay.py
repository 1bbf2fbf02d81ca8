"""Adds a secret delay to a circuit at its originator, so that a peer cannot measure the true round trip.

Seeders delay their lanes, and downloaders delay circuits through outbound-only relays. Half of the delay is
added in each direction. Delaying only incoming cells would be simpler, but a peer could then compare one-way
times, by sending an introduction along one lane and timing the circuit that arrives along another.
"""

import math
from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

from lanternfish.host import Host
from lanternfish.link import CellKind, FlowQueue, Link, Uplink
from lanternfish.link.uplink import CellAwaitingLink

# The most cells that are held in each direction, which allows 700 Mbit/s at the longest delay. Further cells
# are dropped. If they were released early instead, an attacker could remove the delay with a flood.
MAX_DELAYED_CELLS = 8192

HeadT = TypeVar("HeadT")


class _FixedDelayQueue(Generic[HeadT]):
    """Holds each cell for a fixed time, and then delivers the cells in their original order.

    No cell is delivered before the time that `held_until` returns.
    """

    def __init__(self, host: Host, delay: float, held_until: Callable[[], float] = lambda: -math.inf) -> None:
        self._held_until = held_until
        self._host = host
        self._delay = delay
        self._cells: deque[tuple[float, Callable[[HeadT, bytes, float], None], HeadT, bytes]] = deque()
        self._timer = host.timer(self._deliver_due)

    def hold(
        self, deliver: Callable[[HeadT, bytes, float], None], head: HeadT, body: bytes, now: float
    ) -> None:
        if len(self._cells) >= MAX_DELAYED_CELLS:
            self._host.drops["too many cells delayed"] += 1
            return
        if not self._cells:
            self._timer.set(now + self._delay)
        self._cells.append((now + self._delay, deliver, head, body))

    def _deliver_due(self, now: float) -> None:
        cells = self._cells
        while cells and cells[0][0] <= now and self._held_until() <= now:
            _, deliver, head, body = cells.popleft()
            deliver(head, body, now)
        if cells:
            self._timer.set(max(cells[0][0], self._held_until()))


class DelayedLink:
    """Wraps the link to a guard, and delays the cells of the circuits that use the wrapper."""

    def __init__(self, host: Host, link: Link, uplink: Uplink, delay: float) -> None:
        self.link = link
        self.delay = delay  # The delay added to a round trip, in seconds.
        self._outward: _FixedDelayQueue[int] = _FixedDelayQueue(host, delay / 2, lambda: uplink.held_until)
        self._inward: _FixedDelayQueue[CellKind] = _FixedDelayQueue(host, delay / 2)

    @property
    def is_open(self) -> bool:
        return self.link.is_open

    def transmit(self, head: int, body: bytes, now: float) -> None:
        self._outward.hold(self._transmit_now, head, body, now)

    def hold_until_open(self, flow_queue: FlowQueue, cell: CellAwaitingLink | None) -> None:
        self.link.hold_until_open(flow_queue, cell)

    def receive(
        self, deliver: Callable[[CellKind, bytes, float], None], kind: CellKind, body: bytes, now: float
    ) -> None:
        self._inward.hold(deliver, kind, body, now)

    def _transmit_now(self, head: int, body: bytes, now: float) -> None:
        if self.link.is_open:
            self.link.transmit(head, body, now)
