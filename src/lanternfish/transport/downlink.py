"""Keeps the queue in a user's own downlink short, so that downloads do not delay the household's traffic.

The downlink's queue is first in, first out. No connection can measure its own contribution to such a queue,
and each new connection would add a backlog of its own. Only the downloader sees all the connections together.
The downloader therefore measures the downlink's capacity while there is a standing queue, and divides a
slightly lower rate, called the budget, among its connections. When the downlink is not the bottleneck, no
connection is limited.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable
from typing import Protocol

from lanternfish.host import Host

BUDGET_UPDATE_INTERVAL_S = 0.1  # The seconds between updates of the budget.

# A standing queue is a queueing delay above this many seconds for this many consecutive ticks. A single late
# iteration of the local event loop therefore does not count as a queue.
STANDING_QUEUE_DELAY_S = 0.04
STANDING_QUEUE_TICKS = 4
RATE_AVERAGING_TICKS = 8  # The recent arrival rate is averaged over this many ticks.

# Durations named LOOPS are multiples of the feedback delay: the time that a change in the budget takes to
# show in the arrival rate. That delay is taken to be FEEDBACK_DELAY_RTTS round trips, and at least
# MIN_FEEDBACK_DELAY_S seconds.
FEEDBACK_DELAY_RTTS = 1.3
MIN_FEEDBACK_DELAY_S = 0.5
QUEUE_DRAIN_FEEDBACK_DELAYS = 2.5

# A queue that persists after it should have drained is caused by another program's download. The budget is
# then cut by a further BACKOFF_PER_FEEDBACK_DELAY of the measured rate in each feedback delay, down to
# MIN_BUDGET_FRACTION of that rate.
BACKOFF_PER_FEEDBACK_DELAY = 0.15
MIN_BUDGET_FRACTION = 0.5

# When a queue ends after more than this many feedback delays, the competing download has finished, so the
# budget recovers FAST_RECOVERY_FACTOR times as fast. Recovery is also fast if the downlink delivered less
# than half its usual rate, because such a dip seldom lasts.
CROSS_TRAFFIC_FEEDBACK_DELAYS = 5
FAST_RECOVERY_FACTOR = 3
USUAL_RATE_DECAY_S = 20.0  # The remembered peak arrival rate decays by a factor of e in this many seconds.

# Once the queue has drained, the budget starts just below the downlink's measured rate, rises slowly past
# that rate, and then grows ever faster until the limit is removed.
RESTART_RATE_FRACTION = 0.98
GROWTH_PER_FEEDBACK_DELAY = 0.02
DOUBLING_FEEDBACK_DELAYS = 7
FORGET_BUDGET_FEEDBACK_DELAYS = 6

# The downlink counts as full when the total arrival rate exceeds this fraction of the budget.
FULL_BUDGET_FRACTION = 0.6

# This fraction of the budget is divided equally among the connections, so that new connections can grow. The
# rest is divided in proportion to the connections' current rates.
EQUALLY_SHARED_FRACTION = 0.25
MIN_GRANTED_CELLS_PER_S = 4.0
# The guaranteed minimum rates of all connections add up to at most this many cells per second. Otherwise many
# connections would overload a slow downlink.
MIN_DOWNLINK_BUDGET_CELLS_PER_S = 16.0
CONNECTION_ACTIVE_FOR_S = (
    3.0  # A connection counts as active for this many seconds after it last received a cell.
)


class DownlinkConnection(Protocol):
    """The measurements that `DownlinkAllocator` reads from each connection that shares the downlink."""

    rtt: float
    heard_at: float

    @property
    def rate(self) -> float: ...


class DownlinkAllocator:
    """Divides the capacity of one user's downlink among that user's connections.

    The `delay` callback returns the queueing delay, in seconds, that arriving cells currently meet in the
    downlink.
    """

    def __init__(self, host: Host, delay: Callable[[float], float]) -> None:
        self.arrived = 0  # The total of data cells received. Each `Receiver` increments this count.
        self.budget = math.inf  # The limit for all connections together, in cells per second.
        self._delay = delay
        self._members: dict[DownlinkConnection, None] = {}
        self._delays: deque[float] = deque(maxlen=STANDING_QUEUE_TICKS)
        self._counts: deque[tuple[float, int]] = deque(maxlen=RATE_AVERAGING_TICKS + 1)
        self._line_rate = self._usual_rate = 0.0
        self._recovery_speed = 1
        self._standing_since = math.inf
        self._stood_at = -math.inf
        self._active = 1
        self._active_rate = 0.0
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
            self.budget * (EQUALLY_SHARED_FRACTION / self._active + (1 - EQUALLY_SHARED_FRACTION) * earned),
        )

    def _tick(self, now: float) -> None:
        active = [member for member in self._members if now < member.heard_at + CONNECTION_ACTIVE_FOR_S]
        if not active:
            self._delays.clear()
            self._counts.clear()
            self._standing_since = math.inf
            self.budget, self._stood_at = math.inf, -math.inf
            return
        self._timer.set(now + BUDGET_UPDATE_INTERVAL_S)
        self._delays.append(self._delay(now))
        self._counts.append((now, self.arrived))
        since, count = self._counts[0]
        lately = (self.arrived - count) / max(now - since, RATE_AVERAGING_TICKS * BUDGET_UPDATE_INTERVAL_S)
        self._usual_rate = max(lately, self._usual_rate * (1 - BUDGET_UPDATE_INTERVAL_S / USUAL_RATE_DECAY_S))
        standing = len(self._delays) == STANDING_QUEUE_TICKS and min(self._delays) > STANDING_QUEUE_DELAY_S
        # The downlink's rate can be measured only while some of this node's cells are arriving.
        standing = standing and self.arrived > self._counts[-STANDING_QUEUE_TICKS][1]
        if not standing and self.budget == math.inf:
            return
        self._active, self._active_rate = len(active), sum(member.rate for member in active)
        loop = max(
            MIN_FEEDBACK_DELAY_S, FEEDBACK_DELAY_RTTS * statistics.median(member.rtt for member in active)
        )
        if standing:
            self._drain(now, loop)
        else:
            self._standing_since = math.inf
            self._relax(now, loop)

    def _drain(self, now: float, loop: float) -> None:
        self._standing_since = min(self._standing_since, now)
        self._stood_at = now
        stood = now - self._standing_since
        # The arrival rate equals the downlink's capacity only while there is a standing queue.
        since, count = self._counts[
            -min(len(self._counts), STANDING_QUEUE_TICKS + int(stood / BUDGET_UPDATE_INTERVAL_S))
        ]
        self._line_rate = (self.arrived - count) / (now - since)
        transient = stood > CROSS_TRAFFIC_FEEDBACK_DELAYS * loop or self._line_rate < self._usual_rate / 2
        self._recovery_speed = FAST_RECOVERY_FACTOR if transient else 1
        cut = self._delays[-1] / (QUEUE_DRAIN_FEEDBACK_DELAYS * loop) + BACKOFF_PER_FEEDBACK_DELAY * max(
            0.0, stood / loop - QUEUE_DRAIN_FEEDBACK_DELAYS
        )
        self.budget = self._line_rate * max(MIN_BUDGET_FRACTION, RESTART_RATE_FRACTION - cut)

    def _relax(self, now: float, loop: float) -> None:
        loops = self._recovery_speed * (now - self._stood_at) / loop
        if loops > FORGET_BUDGET_FEEDBACK_DELAYS:
            self.budget, self._stood_at = math.inf, -math.inf
        else:
            self.budget = self._line_rate * (
                RESTART_RATE_FRACTION
                + GROWTH_PER_FEEDBACK_DELAY * loops
                + (loops / DOUBLING_FEEDBACK_DELAYS) ** 4
            )
