"""The user's limit on the combined rate at which a node's downloads request data."""

import math

from lanternfish.host import TokenBucket

RATE_LIMIT_BURST_S = 1.0


class DownloadRateLimiter:
    """A token bucket that enforces the user's download rate limit across all downloads."""

    def __init__(self) -> None:
        self.rate: float | None = None
        self._bucket = TokenBucket(math.inf)

    def available_bytes(self, now: float) -> float:
        if self.rate is None:
            return math.inf
        self._bucket.burst = self.rate * RATE_LIMIT_BURST_S
        return self._bucket.available_tokens(self.rate, now)

    def spend(self, size: int) -> None:
        self._bucket.spend(size if self.rate else 0)
