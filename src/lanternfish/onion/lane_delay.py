"""Adds a lane's secret delay to one of a seeder's circuits, half in each direction.

All of it on the way in would be simpler. But a peer can compare one-way times, by sending an introduction
down one lane and seeing the circuit come up another.
"""

from collections import deque
from collections.abc import Callable
from typing import Generic, TypeVar

from lanternfish.host import Host
from lanternfish.link import FlowQueue, Kind, Link
from lanternfish.link.uplink import HeldCell

# In each direction of a lane, which allows 700 Mbit/s at the longest delay. Further cells are dropped:
# letting them go early would let a flood switch the delay off.
MAX_DELAYED_CELLS = 8192

T = TypeVar("T")


class _FixedDelayQueue(Generic[T]):
    """Holds cells for a fixed time, and delivers them in order."""

    def __init__(self, host: Host, delay: float) -> None:
        self._host = host
        self._delay = delay
        self._cells: deque[tuple[float, Callable[[T, bytes, float], None], T, bytes]] = deque()
        self._timer = host.timer(self._deliver_due)

    def hold(self, deliver: Callable[[T, bytes, float], None], head: T, body: bytes, now: float) -> None:
        if len(self._cells) >= MAX_DELAYED_CELLS:
            self._host.drops["too many cells delayed"] += 1
            return
        if not self._cells:
            self._timer.set(now + self._delay)
        self._cells.append((now + self._delay, deliver, head, body))

    def _deliver_due(self, now: float) -> None:
        cells = self._cells
        while cells and cells[0][0] <= now:
            _, deliver, head, body = cells.popleft()
            deliver(head, body, now)
        if cells:
            self._timer.set(cells[0][0])


class DelayedLink:
    """Stands between a lane's circuits and the link to its guard."""

    def __init__(self, host: Host, link: Link, delay: float) -> None:
        self.link = link
        self.delay = delay  # of a round trip
        self._outward: _FixedDelayQueue[int] = _FixedDelayQueue(host, delay / 2)
        self._inward: _FixedDelayQueue[Kind] = _FixedDelayQueue(host, delay / 2)

    @property
    def is_open(self) -> bool:
        return self.link.is_open

    def transmit(self, head: int, body: bytes, now: float) -> None:
        self._outward.hold(self._transmit_now, head, body, now)

    def hold(self, flow_queue: FlowQueue, cell: HeldCell | None) -> None:
        self.link.hold(flow_queue, cell)

    def receive(
        self, deliver: Callable[[Kind, bytes, float], None], kind: Kind, body: bytes, now: float
    ) -> None:
        self._inward.hold(deliver, kind, body, now)

    def _transmit_now(self, head: int, body: bytes, now: float) -> None:
        if self.link.is_open:
            self.link.transmit(head, body, now)
