"""The user's limit on the combined rate at which a node's downloads receive data.

Data is charged when it arrives, so a request that is never answered costs nothing. The unspent allowance acts
as a window: each download keeps no more than that requested, so requests slow down as it is used up.
"""

import math

from lanternfish.host import TokenBucket

# The allowance accumulates for this long, which must exceed a round trip for the limit to be reached.
RATE_LIMIT_BURST_S = 2.5
# Downloads that give way keep this much of the limit, so that their connections stay in use.
GIVING_WAY_FRACTION = 0.1
CONTESTED_FOR_S = 5.0  # They give way for this long after another download has received data.
# On a lossy path, headers and repeats add 35% to the content. Charging this much more keeps the line within
# a third above the limit, as the guide promises.
SURCHARGE = 1.04


class DownloadRateLimiter:
    """A token bucket that enforces the user's download rate limit across all downloads."""

    def __init__(self) -> None:
        self.rate: float | None = None
        self._bucket = TokenBucket(math.inf)
        self._giving_way = TokenBucket(0)
        self._asked_at = self._contested_until = -math.inf

    def available_bytes(self, now: float, gives_way: bool = False) -> float:
        """A download that `gives_way` gets a small part of the limit, and whatever the others leave."""
        if self.rate is None:
            return math.inf
        self._asked_at, self._bucket.burst = now, self.rate * RATE_LIMIT_BURST_S
        available = self._bucket.available_tokens(self.rate, now)
        if not gives_way or now > self._contested_until:
            return available
        self._giving_way.burst = self._bucket.burst * GIVING_WAY_FRACTION
        own = self._giving_way.available_tokens(self.rate * GIVING_WAY_FRACTION, now)
        return max(min(own, available), available - self._bucket.burst / 2)

    def spend(self, size: int, gives_way: bool = False) -> None:
        if not self.rate:
            return
        self._bucket.spend(size * SURCHARGE)
        if not gives_way:
            self._contested_until = self._asked_at + CONTESTED_FOR_S
        # What nobody else wanted must not become a lasting debt.
        elif self._giving_way.available_tokens(self.rate * GIVING_WAY_FRACTION, self._asked_at) > -self.rate:
            self._giving_way.spend(size)
