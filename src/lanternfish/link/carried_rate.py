"""The rate that a relay had been sending before its downlink filled, which one queue must not take away.

A relay whose downlink fills sends less (`link/downlink_meter.py`). It cannot tell who filled the downlink,
because one party may have many addresses, and other relays mix everybody's cells. It does know that the
traffic which it had been carrying did not. So it keeps that rate through a brief queue, and returns to it
soon after a longer one. If the downlink fills a second time, that rate is too high for the present traffic.
"""

import math
from collections import deque

from lanternfish.link.uplink import Uplink

# The carried rate is what the relay sent in four fifths of its last CARRIED_PERIODS periods.
CARRIED_PERIOD_S, CARRIED_PERIODS = 2.0, 15
CARRIED_RATE_MARGIN = 1.15  # Traffic varies, so a shaper at exactly its rate would hold it back.
GRACE_PER_PERIOD_S = 0.15  # A queue is brief if it lasts no longer than this for each period on record.
QUEUE_OVER_AFTER_S = 10.0  # A longer queue is over once the downlink has had ample room for this long.
# Only one queue is forgiven in this many seconds, because each further one delays the quiet circuits.
FORGIVE_EVERY_S = 300.0


class CarriedRate:
    """Chooses the rate below which a full downlink does not push the uplink."""

    def __init__(self, uplink: Uplink) -> None:
        self.rate = 0.0
        self._uplink = uplink
        self._period: tuple[float, int] | None = None  # When this period began, and the bytes sent by then.
        self._period_rates: deque[float] = deque(maxlen=CARRIED_PERIODS)
        self._rate_before_queue = 0.0
        self._forgiven_at = self._grace_until = self._tight_at = -math.inf
        self._is_over = True

    def on_full_downlink(self, now: float) -> None:
        if self._is_over and now > self._forgiven_at + FORGIVE_EVERY_S:
            rates = sorted(self._period_rates)
            self._rate_before_queue = rates[len(rates) // 5] if rates else 0.0
            self._forgiven_at, self._grace_until = now, now + GRACE_PER_PERIOD_S * len(rates)
        elif self._is_over:
            self._rate_before_queue = 0.0
        self.rate = self._rate_before_queue if now < self._grace_until else 0.0
        self._is_over, self._tight_at = False, now

    def on_room(self, is_ample: bool, now: float) -> None:
        """Records that the downlink is not full."""
        if not is_ample and not self.rate:
            self._tight_at = now
        elif now > self._tight_at + QUEUE_OVER_AFTER_S:
            self._is_over, self.rate = True, self._rate_before_queue
        uplink = self._uplink
        began_at, sent_before = self._period = self._period or (now, uplink.sent_bytes)
        if now >= began_at + CARRIED_PERIOD_S:
            rate = (uplink.sent_bytes - sent_before) / (now - began_at)
            self._period_rates.append(min(CARRIED_RATE_MARGIN * rate, uplink.rate))
            self._period = now, uplink.sent_bytes
