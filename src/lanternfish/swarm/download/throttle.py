"""The user's limit on the combined rate at which a node's downloads receive data.

Data is charged when it arrives, so a request that is never answered costs nothing. The unspent allowance acts
as a window: each download keeps no more than that requested, so requests slow down as it is used up.
"""

import math

from lanternfish.host import TokenBucket

# The allowance accumulates for this long, which must exceed a round trip for the limit to be reached.
RATE_LIMIT_BURST_S = 2.5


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
        if self.rate:
            self._bucket.spend(size)
