"""A token bucket, for work that strangers can ask for."""

import math


class Allowance:
    __slots__ = ("_at", "_burst", "_left")

    def __init__(self, burst: float) -> None:
        self._burst = self._left = burst
        self._at = -math.inf

    def take(self, per_second: float, now: float) -> bool:
        if now > self._at:
            self._left = min(self._burst, self._left + (now - self._at) * per_second)
            self._at = now
        if self._left < 1:
            return False
        self._left -= 1
        return True
