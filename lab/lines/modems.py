"""Modems that differ from the steady first-in, first-out queue of `lab.internet`."""

import math
from bisect import bisect
from collections import deque

from lab.internet import MBIT, Fifo

# A list of (time, bytes per second). Each rate lasts until the next entry's time, and the last for ever.
Schedule = list[tuple[float, float]]

CODEL_TARGET_S = 0.005
CODEL_INTERVAL_S = 0.1


def rate_at(schedule: Schedule, now: float) -> float:
    return schedule[bisect(schedule, (now, math.inf)) - 1][1]


class Policer(Fifo):
    """A token bucket that drops the excess, in front of a much faster line."""

    def __init__(self, rate: float, burst_bytes: float) -> None:
        super().__init__(100 * MBIT, 0.25)
        self._policed_rate, self._burst_bytes = rate, burst_bytes
        self._tokens, self._filled_at = burst_bytes, 0.0

    def admit(self, size: int, now: float) -> float | None:
        self._tokens = min(self._burst_bytes, self._tokens + (now - self._filled_at) * self._policed_rate)
        self._filled_at = now
        if self._tokens < size:
            self.dropped += 1
            return None
        self._tokens -= size
        return super().admit(size, now)


class Varying(Fifo):
    """A queue of a fixed number of bytes, served at the rates of a schedule, as on a mobile line."""

    def __init__(self, schedule: Schedule, limit_bytes: float) -> None:
        super().__init__(max(rate for _, rate in schedule), math.inf)
        self._schedule = deque([*schedule, (math.inf, 0.0)])
        self._free_bytes = limit_bytes
        self._queue: deque[tuple[float, int]] = deque()

    def admit(self, size: int, now: float) -> float | None:
        while self._queue and self._queue[0][0] <= now:
            self._free_bytes += self._queue.popleft()[1]
        if size > self._free_bytes:
            self.dropped += 1
            return None
        start = at = max(now, self.idle_at)
        left, schedule = float(size), self._schedule
        while (served := schedule[0][1] * max(0.0, schedule[1][0] - at)) < left:
            schedule.popleft()
            left, at = left - served, max(at, schedule[0][0])
        self.idle_at = at + left / schedule[0][1]
        self._queue.append((self.idle_at, size))
        self._free_bytes -= size
        self.packets += 1
        self.bytes += size
        return start


class Codel(Fifo):
    """Active queue management in one shared queue (RFC 8289): a standing queue causes ever more drops."""

    def __init__(self, rate: float, buffer: float) -> None:
        super().__init__(rate, buffer)
        self._drop_at = math.inf
        self._last_drop_at = -math.inf
        self._count = self._count_at_start = 0

    def admit(self, size: int, now: float) -> float | None:
        start = max(now, self.idle_at)
        if start - now < max(CODEL_TARGET_S, size / self.rate):
            self._drop_at = math.inf
        elif self._drop_at == math.inf:
            self._drop_at = start + CODEL_INTERVAL_S
            resumes = start < self._last_drop_at + 16 * CODEL_INTERVAL_S
            self._count = self._count_at_start = self._count - self._count_at_start if resumes else 0
        elif start >= self._drop_at:
            self._count += 1
            self._drop_at += CODEL_INTERVAL_S / math.sqrt(self._count)
            self._last_drop_at = start
            self.dropped += 1
            return None
        return super().admit(size, now)
