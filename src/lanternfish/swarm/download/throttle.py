"""The user's limit on how fast a node's downloads, together, may ask for bytes."""

import math

from lanternfish.host import TokenBucket

BURST_TIME_S = 1.0


class Throttle:
    def __init__(self) -> None:
        self.rate: float | None = None
        self._bucket = TokenBucket(math.inf)

    def left(self, now: float) -> float:
        if self.rate is None:
            return math.inf
        self._bucket.burst = self.rate * BURST_TIME_S
        return self._bucket.left(self.rate, now)

    def spend(self, size: int) -> None:
        self._bucket.spend(size if self.rate else 0)
