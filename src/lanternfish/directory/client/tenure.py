"""The rules for when a user may replace a long-lived relay: a guard, or the middle relay of a lane.

Each new draw is another chance to pick an attacker's relay. These rules therefore depend only on the signed
consensus, and never on circuit or link failures. journal/lanes.md has the reasoning and the figures.
"""

from dataclasses import dataclass

# A guard or middle relay is redrawn once the total capacity of the candidates reaches this multiple of what
# it was at the draw. To force a redraw, an attacker must supply half of that capacity, or have removed half
# of it at the time. A dip in between counts for nothing, since one fast relay may leave every night.
REDRAW_AT_POOL_GROWTH_FACTOR = 2


class ListTime:
    """The date of the latest consensus, plus the time for which it has been held. No wall clock enters it."""

    def __init__(self) -> None:
        # Whether the true time may be much later. That is so until a second consensus has been seen since the
        # node started, and whenever an earlier consensus bore a later date.
        self.may_be_behind = True
        self._serial: int | None = None
        self._seen_at = 0.0

    def note_consensus(self, serial: int, went_back: bool, now: float) -> None:
        if serial != self._serial:
            self.may_be_behind = went_back or self._serial is None
            self._serial, self._seen_at = serial, now

    def unix_time(self, now: float) -> float:
        return (self._serial or 0) + now - self._seen_at


@dataclass(slots=True)
class RelayListingHistory:
    """What the consensus has said about one guard or lane middle relay since the user chose it."""

    pool_at_draw: int  # The total capacity of the candidate relays when this one was chosen.
    absent_since: int = 0  # The Unix time at which the relay was delisted, or 0 while it is listed.

    def record_listing(self, is_listed: bool, unix: float) -> None:
        if is_listed:
            self.absent_since = 0
        else:
            self.absent_since = min(self.absent_since or int(unix), int(unix))

    def is_briefly_absent(self, absence: float, unix: float) -> bool:
        """Whether the relay is missing from the consensus, but for less than `absence` seconds so far."""
        return bool(self.absent_since) and unix < self.absent_since + absence

    def has_pool_doubled(self, pool: int) -> bool:
        """Whether the candidates' capacity has doubled, so that most of it had no chance at the draw."""
        return not self.absent_since and pool >= REDRAW_AT_POOL_GROWTH_FACTOR * max(1, self.pool_at_draw)


class DrawRateLimiter:
    """Limits how often new guards or middle relays are drawn: once per `interval`, in bursts of `burst`."""

    def __init__(self, interval: float, burst: int) -> None:
        # The Unix time up to which the allowance of draws has been spent. The owner saves it across restarts.
        self.paid_until = 0
        self._interval = int(interval)
        self._burst = burst

    def allows(self, unix: float) -> bool:
        # The saved time is capped at the present, so that a clock that was once far ahead does not block all
        # draws until that date.
        self.paid_until = int(min(max(self.paid_until, unix - self._burst * self._interval), unix))
        return self.paid_until + self._interval <= unix

    def spend(self) -> None:
        self.paid_until += self._interval
