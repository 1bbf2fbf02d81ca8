"""Limits on the resources that untrusted peers can consume: a rate limiter, and a cap on table size."""

import math
from typing import Any


class TokenBucket:
    """A rate limiter that uses a token bucket, which starts full.

    The caller passes the refill rate on each use, because that rate often depends on the uplink's rate.
    """

    __slots__ = ("_at", "_left", "burst")

    def __init__(self, burst: float) -> None:
        self.burst = self._left = burst
        self._at = -math.inf

    def available_tokens(self, per_second: float, now: float) -> float:
        if now > self._at:
            self._left = min(self.burst, self._left + (now - self._at) * per_second)
            self._at = now
        return self._left

    def spend(self, amount: float = 1) -> None:
        """Removes tokens unconditionally, which may leave the bucket with a negative balance."""
        self._left -= amount

    def try_take(self, per_second: float, now: float) -> bool:
        """Removes one token if one is available, and returns whether it did."""
        if self.available_tokens(per_second, now) < 1:
            return False
        self._left -= 1
        return True


def evict_oldest_entries(table: dict[Any, Any], limit: int) -> None:
    """Removes a table's oldest entries until at most `limit` entries remain."""
    while len(table) > limit:
        del table[next(iter(table))]
