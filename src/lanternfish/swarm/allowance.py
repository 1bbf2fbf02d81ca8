"""A limit on how fast a node's downloads, together, may ask for bytes."""

import math

BURST_SECONDS = 1.0


class Allowance:
    def __init__(self) -> None:
        self.rate: float | None = None
        self._left = 0.0
        self._at = -math.inf

    def left(self, now: float) -> float:
        if self.rate is None:
            return math.inf
        self._left = min(self.rate * BURST_SECONDS, self._left + self.rate * min(now - self._at, 60))
        self._at = now
        return self._left

    def spend(self, size: int) -> None:
        if self.rate is not None:
            self._left -= size
