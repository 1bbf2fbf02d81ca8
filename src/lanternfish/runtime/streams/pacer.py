"""Keeps what a relay's TCP sockets send, at times that the kernel chooses, within the uplink's rate.

The shaper pays for a cell when it enters a socket. The kernel may send it seconds later, and more than once,
and then everybody's cells would wait in the modem. So the sockets together are paced below the uplink's rate,
and the shaper stands back for every byte that leaves without having just been paid for.
"""

import math

from lanternfish.host import Host
from lanternfish.link import CELL_WIRE_BYTES, Uplink
from lanternfish.runtime.streams.connection import Connection
from lanternfish.system.tcp import limit_pacing_rate

# Sockets that hold bytes are measured this often. A payment stays good for as long, and the emptiest sockets
# are not paced while the uplink could send all that they hold in that time. Each adds as much to the modem's
# queue at worst.
PACING_INTERVAL_S = 0.004
# The other sockets share this fraction of the uplink's rate, without their headers.
PACED_FRACTION = 0.8
# They share it by their recent rates, to each of which is added an equal part of this fraction.
EQUALLY_SHARED_FRACTION, RECENT_RATE_WINDOW_S = 0.25, 0.25
# The kernel does not pace its acknowledgements, which a peer can provoke. The shaper therefore stands back
# for at most this fraction of the time, and forgets what it owes beyond the given time.
MAX_POSTPONED_FRACTION, MAX_OWED_S = 0.9, 0.25


class StreamPacer:
    """Watches each connection from when it is used until the peer has acknowledged everything."""

    def __init__(self, host: Host, uplink: Uplink) -> None:
        self._uplink = uplink
        self._recent_rates: dict[Connection, float] = {}
        self._credit_bytes = 0.0  # What the shaper has paid for, less what has left.
        self._paced_at = -math.inf
        self._timer = host.timer(self._pace)

    def watch(self, connection: Connection, now: float) -> None:
        if not self._recent_rates:
            self._paced_at = now
            self._timer.set(now + PACING_INTERVAL_S)
        self._recent_rates.setdefault(connection, 0.0)

    def forget(self, connection: Connection) -> None:
        self._recent_rates.pop(connection, None)

    def _pace(self, now: float) -> None:
        rates, elapsed_s = self._recent_rates, max(PACING_INTERVAL_S, now - self._paced_at)
        weight = min(1.0, elapsed_s / RECENT_RATE_WINDOW_S)
        for connection in rates:
            paid_bytes, left_bytes = connection.take_traffic(now)
            self._credit_bytes += paid_bytes - left_bytes
            rates[connection] += (left_bytes / elapsed_s - rates[connection]) * weight
        self._stand_back(elapsed_s)
        self._share_rate(now)
        self._recent_rates = {each: rate for each, rate in rates.items() if each.held_bytes}
        self._paced_at = now
        if self._recent_rates:
            self._timer.set(now + PACING_INTERVAL_S)

    def _stand_back(self, elapsed_s: float) -> None:
        rate = self._uplink.rate
        credit_s = min(max(self._credit_bytes / rate, -MAX_OWED_S), PACING_INTERVAL_S)
        if credit_s < 0:
            postponed_s = min(-credit_s, MAX_POSTPONED_FRACTION * elapsed_s)
            self._uplink.postpone(postponed_s, self._paced_at)
            credit_s += postponed_s
        self._credit_bytes = credit_s * rate

    def _share_rate(self, now: float) -> None:
        rates, total = self._recent_rates, PACED_FRACTION * self._uplink.rate
        room_bytes, paced = PACING_INTERVAL_S * self._uplink.rate, []
        for connection in sorted(rates, key=lambda each: each.held_bytes):
            room_bytes -= connection.held_bytes
            if room_bytes >= 0:
                limit_pacing_rate(connection.sock, total)
            else:
                paced.append(connection)
        if not paced:
            return
        equal = EQUALLY_SHARED_FRACTION * total / len(paced)
        scale = total / sum([rates[each] + equal for each in paced])
        # A peer that feigns loss would otherwise take its whole share in retransmissions.
        in_debt = min(total, max(1.0, self._uplink.fair_rate(now)) * CELL_WIRE_BYTES)
        for each in paced:
            share = scale * (rates[each] + equal)
            limit_pacing_rate(each.sock, min(share, in_debt) if each.stream.is_in_debt else share)
