"""Measures how long a directory client has heard from nobody, which is how a block of UDP is noticed.

The silence is normally measured during the client's rounds of requests. A newcomer whose authorities hold
back their list pauses for minutes between rounds, so it pings one of them meanwhile.
"""

import math
from collections.abc import Callable

from lanternfish.host import Host
from lanternfish.link import Links

WATCH_INTERVAL_S = 1.0
# Between rounds, a ping is sent at each interval after this much silence.
PING_AFTER_SILENCE_S = 3.5
# After this much, the next round begins early. It tries every authority, and IPv6 too.
ROUND_AFTER_SILENCE_S = 6.5


class SilenceMeter:
    """The time for which a client has been expecting a cell without receiving any, from any node."""

    def __init__(self, host: Host, links: Links, begin_round: Callable[[float], None]) -> None:
        self.duration_s = 0.0  # As it was at the last `measure`.
        self._since = math.inf
        self._links = links
        self._begin_round = begin_round
        self._timer = host.timer(self._check)

    @property
    def is_broken(self) -> bool:
        """Whether a cell has arrived since the last `measure`."""
        return self._links.has_received_since(self._since)

    def measure(self, now: float) -> None:
        if self._since > now or self.is_broken:
            self._since = now
        self.duration_s = now - self._since

    def reset(self) -> None:
        self._since, self.duration_s = math.inf, 0

    def watch(self, now: float) -> None:
        """Goes on measuring until `stop_watching`, and pings a neighbour whenever it is quiet."""
        self._timer.set(now + WATCH_INTERVAL_S)

    def stop_watching(self) -> None:
        self._timer.cancel()

    def _check(self, now: float) -> None:
        self.measure(now)
        if self.duration_s >= ROUND_AFTER_SILENCE_S:
            self._begin_round(now)
            return
        if self.duration_s >= PING_AFTER_SILENCE_S:
            self._links.ping_any_neighbour(now)
        self._timer.set(now + WATCH_INTERVAL_S)
