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

SAVED_HISTORY_KEY = "relay-history"
SAVE_INTERVAL_S = HOUR
MAX_WEIGHTED_UPTIME_S = 8 * DAY
DOWNTIME_PENALTY_FACTOR = 4  # an absence costs this many times its length in service
FORGET_BELOW_UPTIME_S = -HOUR  # a relay is forgotten when its service falls to this
MAX_ABSENT_RELAYS = MAX_RELAYS  # beyond it, those with the least service are forgotten

_ENTRY = struct.Struct(">32siII")


@dataclass(slots=True)
class RelayHistoryEntry:
    weighted_uptime: float = 0  # in seconds
    burst: int = 0  # the highest capacity that its trains support, or 0 before the first
    sustained: int = 0  # the same, by the scanner's trials


class RelayHistory:
    def __init__(self, host: Host, periods: Periods, serving: Container[bytes], now: float) -> None:
        """`serving` has the keys of the relays that we vouch for at any moment."""
        self._host, self._interval, self._serving = host, periods.probe, serving
        saved = _ENTRY.iter_unpack(host.recall(SAVED_HISTORY_KEY) or b"")
        self._entries = {key: RelayHistoryEntry(*figures) for key, *figures in saved}
        self._counted_at = self._saved_at = now
        self._timer = host.timer(self._update_uptimes, now + self._interval)

    def __getitem__(self, key: bytes) -> RelayHistoryEntry:
        return self._entries.setdefault(key, RelayHistoryEntry())

    def _update_uptimes(self, now: float) -> None:
        elapsed, self._counted_at = now - self._counted_at, now
        absent = []
        for key, entry in self._entries.items():
            if key in self._serving:
                entry.weighted_uptime = min(max(entry.weighted_uptime, 0) + elapsed, MAX_WEIGHTED_UPTIME_S)
            else:
                entry.weighted_uptime -= DOWNTIME_PENALTY_FACTOR * elapsed
                absent.append(key)
        absent.sort(key=lambda key: -self._entries[key].weighted_uptime)
        for rank, key in enumerate(absent):
            if rank >= MAX_ABSENT_RELAYS or self._entries[key].weighted_uptime < FORGET_BELOW_UPTIME_S:
                del self._entries[key]
        if now >= self._saved_at + SAVE_INTERVAL_S:
            self._saved_at = now
            entries = (
                _ENTRY.pack(k, int(s.weighted_uptime), s.burst, s.sustained) for k, s in self._entries.items()
            )
            self._host.remember(SAVED_HISTORY_KEY, b"".join(entries))
        self._timer.set(now + self._interval)
