"""When a relay that a user keeps, as a guard or as a lane's middle, may be replaced by a new draw.

Each draw is another chance for an attacker's relay. So these rules read only the signed list, and nothing
that happens to a circuit or a link. journal/lanes.md has the reasoning and the figures.
"""

from dataclasses import dataclass

# A relay is drawn again once its pool has this many times the capacity that it had at its lowest. To cause
# that, an attacker must remove and restore half of the pool, or supply half of it.
REDRAW_AT_POOL_GROWTH_FACTOR = 2


@dataclass(slots=True)
class Tenure:
    """What the list has said about one kept relay since it was drawn."""

    min_pool_capacity: int  # the lowest capacity of the pool, in any list that had the relay
    absent_since: int = 0  # in Unix time, or 0 while the relay is listed

    def observe(self, is_listed: bool, pool: int, unix: float) -> None:
        if is_listed:
            self.min_pool_capacity = min(self.min_pool_capacity, pool)
            self.absent_since = 0
        else:
            self.absent_since = min(self.absent_since or int(unix), int(unix))

    def may_return(self, absence: float, unix: float) -> bool:
        """Whether the relay is off the list, but for no longer than `absence` so far."""
        return bool(self.absent_since) and unix < self.absent_since + absence

    def is_outgrown(self, pool: int) -> bool:
        """Whether the relay was drawn, or was left over, while most of the pool's capacity was away."""
        return not self.absent_since and pool >= REDRAW_AT_POOL_GROWTH_FACTOR * max(1, self.min_pool_capacity)


class DrawRateLimiter:
    """Allows one draw in each `interval`, and saves up at most `burst` of them."""

    def __init__(self, interval: float, burst: int) -> None:
        self.paid_until = 0  # in Unix time. The owner keeps this across restarts
        self._interval = int(interval)
        self._burst = burst

    def allows(self, unix: float) -> bool:
        # A clock that was once far ahead must not stop all draws until that day comes.
        self.paid_until = int(min(max(self.paid_until, unix - self._burst * self._interval), unix))
        return self.paid_until + self._interval <= unix

    def spend(self) -> None:
        self.paid_until += self._interval
