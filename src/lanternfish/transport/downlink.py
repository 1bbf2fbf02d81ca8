"""Keeps the queue in a user's own downlink short, for the sake of everyone else in the household.

That queue is first come, first served, so no connection can tell its own part in it, and each newcomer would
add a backlog of its own. Only the user sees the whole. It learns what the line carries while a queue stands,
and divides a little less than that among its connections. When the line is not the bottleneck, no connection
is limited.
"""

import math
import statistics
from collections import deque
from collections.abc import Callable
from typing import Protocol

from lanternfish.host import Host

TICK = 0.1

# A standing queue is one of at least this many seconds, for this many ticks. One late turn of our own loop is
# not a queue.
STANDING = 0.04
STANDING_TICKS = 4
RATE_TICKS = 8

# Times below are in loops. A loop is how long a change in the allowance takes to show in the arrivals.
LOOP_RTTS = 1.3
MIN_LOOP = 0.5
DRAIN_LOOPS = 2.5

# A queue that outlasts our draining belongs to someone else's download. We then cut the budget by this much
# more in each loop.
GIVE_WAY = 0.15
DEEPEST_CUT = 0.5

# When a queue that lasted this many loops ends, that other download has finished, so we recover COMEBACK
# times as fast. We also do so when the line gave less than half its usual rate, which seldom lasts.
FOREIGN_LOOPS = 5
COMEBACK = 3
USUAL_RATE_LIFE = 20.0  # a past rate fades by a factor of e in this time

# Once the queue is gone, the budget starts just under the line's rate, creeps past it, and then grows ever
# faster until it is lifted.
MARGIN = 0.98
CREEP = 0.02
DOUBLING_LOOPS = 7
FORGET_LOOPS = 6

NEARLY_FULL = 0.6  # above this fraction of the budget, the line counts as full

# This fraction of the budget is divided equally, so that new connections grow. The rest is divided by their
# rates.
EQUAL_PART = 0.25
MIN_GRANTED_RATE = 4.0
MIN_BUDGET = 16.0  # all the minimum rates together, or many connections would overfill a slow line
ACTIVE_FOR = 3.0


class Member(Protocol):
    """What a downlink needs to know of a connection."""

    rtt: float
    heard_at: float

    @property
    def rate(self) -> float: ...


class Downlink:
    """One user's downlink. `delay` gives the seconds that an arriving cell has just queued in it."""

    def __init__(self, host: Host, delay: Callable[[float], float]) -> None:
        self.arrived = 0  # cells, counted by the receivers
        self.budget = math.inf  # cells a second
        self._delay = delay
        self._members: dict[Member, None] = {}
        self._delays: deque[float] = deque(maxlen=STANDING_TICKS)
        self._counts: deque[tuple[float, int]] = deque(maxlen=RATE_TICKS + 1)
        self._line_rate = self._usual_rate = 0.0
        self._haste = 1
        self._standing_since = math.inf
        self._stood_at = -math.inf
        self._active = 1
        self._active_rate = 0.0
        self._timer = host.timer(self._tick)

    @property
    def is_full(self) -> bool:
        """Whether the line is what limits our connections."""
        return self._active_rate > NEARLY_FULL * self.budget

    def join(self, member: Member) -> None:
        self._members[member] = None

    def leave(self, member: Member) -> None:
        self._members.pop(member, None)

    def max_rate(self, member: Member, now: float) -> float:
        """The cells a second that may arrive on that connection."""
        self._timer.set_by(now + TICK)
        earned = min(1.0, member.rate / self._active_rate) if self._active_rate else 1 / self._active
        least = min(MIN_GRANTED_RATE, MIN_BUDGET / self._active)
        return max(least, self.budget * (EQUAL_PART / self._active + (1 - EQUAL_PART) * earned))

    def _tick(self, now: float) -> None:
        active = [member for member in self._members if now < member.heard_at + ACTIVE_FOR]
        if not active:
            self._delays.clear()
            self._counts.clear()
            self._standing_since = math.inf
            self.budget, self._stood_at = math.inf, -math.inf
            return
        self._timer.set(now + TICK)
        self._delays.append(self._delay(now))
        self._counts.append((now, self.arrived))
        since, count = self._counts[0]
        lately = (self.arrived - count) / max(now - since, RATE_TICKS * TICK)
        self._usual_rate = max(lately, self._usual_rate * (1 - TICK / USUAL_RATE_LIFE))
        standing = len(self._delays) == STANDING_TICKS and min(self._delays) > STANDING
        # If none of our cells is coming out of the queue, we cannot measure the line's rate.
        standing = standing and self.arrived > self._counts[-STANDING_TICKS][1]
        if not standing and self.budget == math.inf:
            return
        self._active, self._active_rate = len(active), sum(member.rate for member in active)
        loop = max(MIN_LOOP, LOOP_RTTS * statistics.median(member.rtt for member in active))
        if standing:
            self._drain(now, loop)
        else:
            self._standing_since = math.inf
            self._relax(now, loop)

    def _drain(self, now: float, loop: float) -> None:
        self._standing_since = min(self._standing_since, now)
        self._stood_at = now
        stood = now - self._standing_since
        # Only the time in which the queue stood shows the line's rate.
        since, count = self._counts[-min(len(self._counts), STANDING_TICKS + int(stood / TICK))]
        self._line_rate = (self.arrived - count) / (now - since)
        passing = stood > FOREIGN_LOOPS * loop or self._line_rate < self._usual_rate / 2
        self._haste = COMEBACK if passing else 1
        cut = self._delays[-1] / (DRAIN_LOOPS * loop) + GIVE_WAY * max(0.0, stood / loop - DRAIN_LOOPS)
        self.budget = self._line_rate * max(DEEPEST_CUT, MARGIN - cut)

    def _relax(self, now: float, loop: float) -> None:
        loops = self._haste * (now - self._stood_at) / loop
        if loops > FORGET_LOOPS:
            self.budget, self._stood_at = math.inf, -math.inf
        else:
            self.budget = self._line_rate * (MARGIN + CREEP * loops + (loops / DOUBLING_LOOPS) ** 4)
