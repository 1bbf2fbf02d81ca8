"""The two ways in which a node bounds what strangers can cause: a rate for work, and a size for tables."""

import math
from typing import Any


class TokenBucket:
    """A token bucket, which starts full. The rate is given at each use, as it often follows the uplink's."""

    __slots__ = ("_at", "_left", "burst")

    def __init__(self, burst: float) -> None:
        self.burst = self._left = burst
        self._at = -math.inf

    def left(self, per_second: float, now: float) -> float:
        if now > self._at:
            self._left = min(self.burst, self._left + (now - self._at) * per_second)
            self._at = now
        return self._left

    def spend(self, amount: float = 1) -> None:
        """Takes tokens even if there are too few, which leaves the bucket in debt."""
        self._left -= amount

    def take(self, per_second: float, now: float) -> bool:
        """Takes one token if there is one, and says whether there was."""
        if self.left(per_second, now) < 1:
            return False
        self._left -= 1
        return True


def trim(table: dict[Any, Any], limit: int) -> None:
    """Forgets the oldest entries, until no more than `limit` are left."""
    while len(table) > limit:
        del table[next(iter(table))]
