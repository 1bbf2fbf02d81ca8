"""What an authority has seen of each relay. It outlasts the relay's outages, and the authority's restarts.

A relay's service is like Tor's weighted uptime: it grows while we vouch for the relay, and shrinks faster
while we do not. So a night's outage does not stop a relay from becoming a guard, but an operator cannot age
many keys in turn, and bring back the one that suits the ring.
"""

import struct
from collections.abc import Container
from dataclasses import dataclass

from lanternfish.directory.periods import DAY, HOUR, Periods
from lanternfish.directory.records import MAX_RELAYS
from lanternfish.host import Host

MEMORY = "relay-history"
SAVE_EVERY = HOUR
MAX_SERVICE = 8 * DAY
ABSENCE_COSTS = 4  # an absence costs this many times its length in service
FORGOTTEN_AT = -HOUR  # a relay is forgotten when its service falls to this
MAX_ABSENT = MAX_RELAYS  # beyond it, those with the least service are forgotten

_ENTRY = struct.Struct(">32siII")


@dataclass(slots=True)
class Standing:
    service: float = 0  # in seconds
    burst: int = 0  # the highest capacity that its trains support, or 0 before the first
    sustained: int = 0  # the same, by the scanner's trials


class History:
    def __init__(self, host: Host, periods: Periods, serving: Container[bytes], now: float) -> None:
        """`serving` has the keys of the relays that we vouch for at any moment."""
        self._host, self._interval, self._serving = host, periods.probe, serving
        saved = _ENTRY.iter_unpack(host.recall(MEMORY) or b"")
        self._standings = {key: Standing(*figures) for key, *figures in saved}
        self._counted_at = self._saved_at = now
        self._timer = host.timer(self._count, now + self._interval)

    def __getitem__(self, key: bytes) -> Standing:
        return self._standings.setdefault(key, Standing())

    def _count(self, now: float) -> None:
        elapsed, self._counted_at = now - self._counted_at, now
        absent = []
        for key, standing in self._standings.items():
            if key in self._serving:
                standing.service = min(max(standing.service, 0) + elapsed, MAX_SERVICE)
            else:
                standing.service -= ABSENCE_COSTS * elapsed
                absent.append(key)
        absent.sort(key=lambda key: -self._standings[key].service)
        for rank, key in enumerate(absent):
            if rank >= MAX_ABSENT or self._standings[key].service < FORGOTTEN_AT:
                del self._standings[key]
        if now >= self._saved_at + SAVE_EVERY:
            self._saved_at = now
            entries = (
                _ENTRY.pack(k, int(s.service), s.burst, s.sustained) for k, s in self._standings.items()
            )
            self._host.remember(MEMORY, b"".join(entries))
        self._timer.set(now + self._interval)
