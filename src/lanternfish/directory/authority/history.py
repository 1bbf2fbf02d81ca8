"""An authority's record of each relay's uptime and bandwidth, kept across outages and restarts.

Uptime is weighted, as in Tor: it grows while the authority votes for the relay, and shrinks faster while the
authority does not. An overnight outage therefore does not stop a relay from becoming a guard. But an operator
cannot age many keys in turn, and then bring back the key that has a useful position on the hash ring.
"""

import struct
from collections.abc import Container
from dataclasses import dataclass

from lanternfish.directory.consensus import ConsensusHeader
from lanternfish.directory.periods import DAY, HOUR, DirectoryTimings
from lanternfish.directory.records import MAX_RELAYS_IN_CONSENSUS
from lanternfish.directory.relays import SETTLING_S, Relay
from lanternfish.host import Host

SAVED_HISTORY_KEY = "relay-history"
HISTORY_SAVE_INTERVAL_S = HOUR
MAX_WEIGHTED_UPTIME_S = 8 * DAY
# Each second of downtime removes this many seconds from a relay's weighted uptime.
DOWNTIME_PENALTY_FACTOR = 4
FORGET_BELOW_UPTIME_S = -HOUR  # An absent relay is forgotten when its weighted uptime falls below this value.
# When more relays than this are absent, those with the lowest weighted uptime are forgotten.
MAX_ABSENT_RELAYS = MAX_RELAYS_IN_CONSENSUS

_ENTRY = struct.Struct(">32siII")


@dataclass(slots=True)
class RelayHistoryEntry:
    """One relay's weighted uptime and measured capacities, as one authority has seen them."""

    weighted_uptime: float = 0  # Seconds of uptime, minus the penalties for downtime.
    # The capacity shown by the relay's packet trains, in bytes per second, or 0 if unmeasured.
    burst: int = 0
    # The capacity shown by the scanner's test downloads, in bytes per second, or 0 if unmeasured.
    sustained: int = 0
    # The last consensus that listed the relay as stable, and its `stable_since` there. These are not saved.
    last_stable_serial: int = 0
    stable_since: int = 0

    def date_stability(self, listed: Relay | None, header: ConsensusHeader, absence: float) -> int:
        """Returns the `stable_since` to vote for. Users wait `absence` for a relay, and then replace it."""
        if listed and listed.stable:
            self.last_stable_serial, self.stable_since = header.serial, listed.stable_since
        elif header.serial > self.last_stable_serial + absence:
            is_founder = not header.founded or header.serial <= header.founded + absence
            return 0 if is_founder else header.serial
        return self.stable_since if header.serial < self.stable_since + SETTLING_S else 0


class RelayHistory:
    """Keeps every relay's weighted uptime up to date, and saves the history periodically."""

    def __init__(self, host: Host, periods: DirectoryTimings, serving: Container[bytes], now: float) -> None:
        """`serving` is a live view of the keys of the relays that this authority currently votes for."""
        self._host = host
        self._interval = periods.probe
        self._serving = serving
        saved = _ENTRY.iter_unpack(host.load_saved_value(SAVED_HISTORY_KEY) or b"")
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
        if now >= self._saved_at + HISTORY_SAVE_INTERVAL_S:
            self._saved_at = now
            entries = (
                _ENTRY.pack(k, int(s.weighted_uptime), s.burst, s.sustained) for k, s in self._entries.items()
            )
            self._host.save_value(SAVED_HISTORY_KEY, b"".join(entries))
        self._timer.set(now + self._interval)
