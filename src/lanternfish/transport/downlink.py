"""Shares a user's own downlink among that user's connections, and with the household's traffic.

The downlink's queue is first in, first out. No connection can measure its own part of that queue or of the
losses there, so the downloader answers for both. It takes a budget from the line estimator, and divides the
budget into allowances. It also tells each sender how long the queue is, so that the sender ignores the queue.
When the downlink is not the bottleneck, no connection is limited.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable
from typing import Protocol

from lanternfish.host import Host
from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.lines.line import RANDOM_LOSS, LineEstimator, Reading
from lanternfish.transport.signals import MAX_RANDOM_LOSS_FRACTION

BUDGET_UPDATE_INTERVAL_S = 0.1  # The seconds between updates of the budget.
RATE_WINDOW_TICKS = 5  # The arrival rate is measured over this many updates.

# A change of the budget shows in the arrivals after a round trip, and at least this many seconds.
MIN_FEEDBACK_DELAY_S = 0.4
MAX_RTT_RISE_S = 0.002  # That round trip rises by at most this much in each update, to leave queues out.
# A slow connection acknowledges seconds apart, so a budget that changes by this factor is announced at once.
ANNOUNCED_CHANGE_FACTOR = 1.25

# Allowances make up for the cells that are lost before the downlink. That estimate rises by at most this much
# in each update while the downlink itself drops cells, because more cells would only add to those drops.
MAX_PATH_LOSS_RISE = 0.0005

# A fast download's bottleneck can be its own processor. The socket then overflows before a sender notices any
# queue, so the budget stays at what the loop could handle. A saturated loop causes its own losses.
BUSY_LOAD, OVERFLOWING_LOAD = 0.6, 0.85
MIN_PROCESSOR_LIMIT_CELLS_PER_S = 10_000  # Below this rate, other work must be what keeps the loop busy.

# The downlink counts as full when the total arrival rate exceeds this fraction of the budget.
FULL_BUDGET_FRACTION = 0.6

# This fraction of the budget is divided equally among the connections, so that new connections can grow. The
# rest is divided in proportion to the connections' current rates.
EQUALLY_SHARED_FRACTION = 0.25
MIN_GRANTED_CELLS_PER_S = 4.0
# The guaranteed minimum rates of all connections add up to at most this many cells per second. Otherwise many
# connections would overload a slow downlink.
MIN_DOWNLINK_BUDGET_CELLS_PER_S = 16.0
CONNECTION_ACTIVE_FOR_S = 3.0  # A connection counts as active for this long after it last received a cell.


class DownlinkConnection(Protocol):
    """The measurements that `DownlinkAllocator` reads from each connection that shares the downlink."""

    rtt: float
    heard_at: float
    is_background: Callable[[], bool]

    @property
    def rate(self) -> float: ...

    @property
    def loss(self) -> float: ...

    def announce_allowance(self, now: float) -> None: ...


class DownlinkAllocator:
    """Divides the capacity of one user's downlink among that user's connections.

    The `read` callback returns the delay and the loss that the user's links agree on, if there is news.
    """

    def __init__(self, host: Host, read: Callable[[float], Reading | None]) -> None:
        self.arrived = 0  # The total of data cells received. Each `Receiver` increments this count.
        self.budget = math.inf  # The limit for all connections together, in cells per second.
        self.queue_s = 0.0  # The longest that a recent cell may have waited in the downlink.
        self._host = host
        self._read = read
        self._line = LineEstimator(math.inf, yields=False)
        self._members: dict[DownlinkConnection, None] = {}
        self._counts: deque[tuple[float, int]] = deque(maxlen=RATE_WINDOW_TICKS + 1)
        self._active = 1
        self._active_rate = self._path_loss = self._line_loss = 0.0
        self._announced = self._least_rtt = math.inf
        self._overflowed_at = -math.inf
        self._timer = host.timer(self._tick)

    @property
    def is_bottleneck(self) -> bool:
        """Whether the downlink is the bottleneck of this user's connections."""
        return self._active_rate > FULL_BUDGET_FRACTION * self.budget

    def add_connection(self, member: DownlinkConnection) -> None:
        self._members[member] = None

    def remove_connection(self, member: DownlinkConnection) -> None:
        self._members.pop(member, None)

    def max_rate(self, member: DownlinkConnection, now: float) -> float:
        """Returns one connection's share of the budget, in cells per second."""
        self._timer.set_no_later_than(now + BUDGET_UPDATE_INTERVAL_S)
        earned = min(1.0, member.rate / self._active_rate) if self._active_rate else 1 / self._active
        least = min(MIN_GRANTED_CELLS_PER_S, MIN_DOWNLINK_BUDGET_CELLS_PER_S / self._active)
        return max(
            least,
            self.budget
            / (1 - self._path_loss)
            * (EQUALLY_SHARED_FRACTION / self._active + (1 - EQUALLY_SHARED_FRACTION) * earned),
        )

    def _tick(self, now: float) -> None:
        active = [member for member in self._members if now < member.heard_at + CONNECTION_ACTIVE_FOR_S]
        if not active:
            self._counts.clear()
            self._line = LineEstimator(math.inf, yields=False)
            self.budget, self._least_rtt, self.queue_s = math.inf, math.inf, 0.0
            return
        self._timer.set(now + BUDGET_UPDATE_INTERVAL_S)
        self._counts.append((now, self.arrived))
        self._active, self._active_rate = len(active), sum(member.rate for member in active)
        since, count = self._counts[0]
        # The downlink's rate can be measured only while some of this node's cells are arriving.
        if self.arrived > count and (reading := self._read(now)):
            rtt = statistics.median(member.rtt for member in active)
            self._estimate_path_loss(active, reading.loss, rtt, now)
            self._least_rtt = min(rtt, self._least_rtt + MAX_RTT_RISE_S)
            lag_s = max(MIN_FEEDBACK_DELAY_S, self._least_rtt)
            arriving = (self.arrived - count) * CELL_WIRE_BYTES / (now - since)
            limited = arriving > self._line.rate / 2
            reading = reading._replace(
                at=now - lag_s - reading.queue_s,
                delivered=arriving * max(1, (1 - RANDOM_LOSS) / (1 - reading.loss)),
            )
            self._line.yields = all(member.is_background() for member in active)
            processable = self._processable_cells_per_s(arriving / CELL_WIRE_BYTES)
            if processable < math.inf and self._host.load > OVERFLOWING_LOAD:
                reading = reading._replace(loss=0.0)
            self.budget = min(self._line.update(reading, limited, now) / CELL_WIRE_BYTES, processable)
            self._announce_large_change(active, now)
        self.queue_s = self._line.longest_wait_s(now)

    def _processable_cells_per_s(self, arriving: float) -> float:
        load = self._host.load
        return (
            arriving / load if load > BUSY_LOAD and arriving > MIN_PROCESSOR_LIMIT_CELLS_PER_S else math.inf
        )

    def _estimate_path_loss(
        self, active: list[DownlinkConnection], line_loss: float, rtt: float, now: float
    ) -> None:
        # The downlink's loss is averaged over the same time as the connections' losses, which include it.
        self._line_loss += (line_loss - self._line_loss) * BUDGET_UPDATE_INTERVAL_S / max(1, 2 * rtt)
        loss = sum(member.rate * member.loss for member in active) / (self._active_rate or 1)
        loss = max(0, 1 - (1 - loss) / (1 - max(0, self._line_loss - RANDOM_LOSS / 6)))
        if max(line_loss / 2, self._line_loss) > RANDOM_LOSS or self.queue_s > rtt:
            self._overflowed_at = now
        most = self._path_loss + MAX_PATH_LOSS_RISE if now < self._overflowed_at + 3 * rtt else 1
        self._path_loss = min(loss, most, MAX_RANDOM_LOSS_FRACTION)

    def _announce_large_change(self, active: list[DownlinkConnection], now: float) -> None:
        if max(self.budget, self._announced) > ANNOUNCED_CHANGE_FACTOR * min(self.budget, self._announced):
            self._announced = self.budget
            for member in active:
                member.announce_allowance(now)
