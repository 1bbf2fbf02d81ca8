"""Adds a secret delay to a circuit at its originator, so that a peer cannot measure the true round trip.

Seeders delay their lanes, and downloaders the circuits whose middle is one of few. Half of the delay is added
in each direction. Delaying only incoming cells would be simpler, but a peer could then compare one-way times,
by sending an introduction along one lane and timing the circuit that arrives along another.
"""

from collections import deque
from collections.abc import Callable
from math import inf
from typing import Any

from lanternfish.host import Host
from lanternfish.link import CellKind
from lanternfish.link.encrypted.link import Link
from lanternfish.link.scheduling.uplink import CellTransmitter, Uplink

# The most cells that are held in each direction, which allows 700 Mbit/s at the longest delay. Further cells
# are dropped. If they were released early instead, an attacker could remove the delay with a flood.
MAX_DELAYED_CELLS = 8192

_Deliver = Callable[[Any, bytes, float], None]  # It takes a cell's head or kind, its body, and the time.


class _FixedDelayQueue:
    """Holds each cell for a fixed time, and then delivers the cells in their original order.

    With an `uplink`, no cell is delivered while that would exceed the user's upload limit.
    """

    def __init__(self, host: Host, delay: float, uplink: Uplink | None = None) -> None:
        self._uplink = uplink
        self._host = host
        self._delay = delay
        self._cells: deque[tuple[float, _Deliver, int, bytes]] = deque()
        self._timer = host.timer(self._deliver_due)

    def hold(self, deliver: _Deliver, head: int, body: bytes, now: float) -> None:
        if len(self._cells) >= MAX_DELAYED_CELLS:
            self._host.drops["too many cells delayed"] += 1
            return
        if not self._cells:
            self._timer.set(now + self._delay)
        self._cells.append((now + self._delay, deliver, head, body))

    def _deliver_due(self, now: float) -> None:
        cells = self._cells
        while cells:
            due, deliver, head, body = cells[0]
            if self._uplink is not None and self._uplink.held_until > due:
                due = self._uplink.held_until
            if due > now:
                self._timer.set(due)
                break
            cells.popleft()
            self._host.arrived_at = due
            deliver(head, body, now)
        self._host.arrived_at = inf


class DelayedLink(CellTransmitter):
    """Wraps the link to a guard, and delays the cells of the circuits that use the wrapper."""

    def __init__(self, host: Host, link: Link, uplink: Uplink, delay: float) -> None:
        super().__init__()
        self._host, self.link = host, link
        self.delay = delay  # The delay added to a round trip, in seconds.
        self._outward = _FixedDelayQueue(host, delay / 2, uplink)
        self._inward = _FixedDelayQueue(host, delay / 2)

    def lengthen(self, extra_s: float) -> None:
        self.delay += extra_s
        self._outward._delay = self._inward._delay = self.delay / 2

    def transmit(self, head: int, body: bytes, now: float) -> None:
        self._outward.hold(self._transmit_now, head, body, now)

    def receive(
        self, deliver: Callable[[CellKind, bytes, float], None], kind: CellKind, body: bytes, now: float
    ) -> None:
        self._inward.hold(deliver, kind, body, self._host.unrested_arrival(now))

    def _transmit_now(self, head: int, body: bytes, now: float) -> None:
        if self.link.is_open:
            self.link.transmit(head, body, now)
