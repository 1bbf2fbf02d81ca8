"""Measures a relay's downlink, so that the relay can keep its queue out of that downlink.

A relay receives about as much as it sends. Senders probe for more in bursts, and a burst that exceeds the
downlink waits there, first in, first out, where the fair queue cannot help quiet circuits. A relay whose
downlink is hardly faster than its uplink therefore sends less, which leaves the downlink room for the bursts.

A queue in the downlink delays the cells of every neighbour, and while that queue stands, datagrams arrive at
exactly the downlink's capacity. Anybody can cause such a queue, so the relay holds traffic back only for as
long as bursts keep arriving that would fill the downlink at its full rate.
"""

import math
from statistics import median_high

from lanternfish.link.cell import CELL_WIRE_BYTES
from lanternfish.link.uplink import Uplink
from lanternfish.link.uplink_estimator import (
    MIN_QUEUE_DELAY_S,
    MIN_RELAYS_FOR_STRONG_EVIDENCE,
    MIN_RELAYS_TO_OVERRULE_DENIALS,
    REPORTS_OUTVOTED_BY_A_DENIAL,
)
from lanternfish.wire.sizes import CELL_SIZE

# The arrival rate is measured over at least this many seconds. A queue counts only if it stands throughout.
DOWNLINK_WINDOW_S = 0.2
# Delays in the first part of a window are no evidence of a queue, because a pause of the relay's own process
# ends a window, and the cells that waited for the process then arrive at once.
CATCH_UP_S = 0.05
MIN_WITNESSES = 3  # The delay on fewer neighbours' links may come from their own uplinks, or be a lie.
MAX_WITNESSES = 64  # Further relays, or further other neighbours, are left out until the next window.
# A measurement is forgotten after this many seconds, because the household may have been using the line.
DOWNLINK_MEMORY_S = 300.0
# It is also forgotten once the uplink has been busy for this long without a burst that needed the room. Idle
# time does not count, because the limit then costs nothing, and protects the start of the next download.
MAX_NEEDLESS_LIMIT_S = 10.0
# Traffic needs the room if it would exceed this fraction of the downlink at the full rate. The margin is for
# the senders' overshoot when the limit is lifted, which fills a symmetric line within seconds.
SAFE_DOWNLINK_FRACTION = 0.85
# A queue counts only while the relay both receives and sends this fraction of its uplink's rate. Otherwise
# the downlink is full of something that the relay does not forward, and sending less would not help.
BUSY_UPLINK_FRACTION = 0.75


class DownlinkMeter:
    """Derives the capacity of the downlink from the delays of arriving cells, and limits the uplink."""

    def __init__(self, uplink: Uplink) -> None:
        self.arrived_bytes = 0  # The payload of the datagrams received in this window, which `Links` counts.
        self._uplink = uplink
        self._sent_before = 0  # The uplink's total of bytes sent when this window began.
        self._capacity = math.inf  # In bytes per second. It is infinite until the downlink has been full.
        self._began_at = self._measured_at = -math.inf
        self._began_late = False  # Whether delayed cells arrived in the first CATCH_UP_S of this window.
        self._delays: dict[str, tuple[float, float]] = {}  # Each neighbour's least and greatest delay.
        self._relays: set[str] = set()  # Those of the neighbours that are listed relays.
        self._averted_s = 0.0  # The queue that the downlink would now have if the uplink were not limited.
        self._needless_s = 0.0

    def on_delay(self, neighbour: str, is_relay: bool, queued_s: float, now: float) -> None:
        """Records how long a cell was queued on its way from a neighbour."""
        if now < self._began_at + CATCH_UP_S:
            self._began_late |= queued_s > MIN_QUEUE_DELAY_S
        elif known := self._delays.get(neighbour):
            self._delays[neighbour] = min(known[0], queued_s), max(known[1], queued_s)
        elif len(self._relays if is_relay else self._delays) < MAX_WITNESSES:
            self._delays[neighbour] = queued_s, queued_s
            if is_relay:
                self._relays.add(neighbour)
        if now >= self._began_at + DOWNLINK_WINDOW_S:
            self._conclude(now - self._began_at, now)
            self._uplink.estimator.set_downlink_capacity(self._capacity)
            self.arrived_bytes, self._sent_before = 0, self._uplink.sent_bytes
            self._began_at, self._began_late, self._delays, self._relays = now, False, {}, set()

    def _conclude(self, seconds: float, now: float) -> None:
        rate = self.arrived_bytes * CELL_WIRE_BYTES / CELL_SIZE / seconds
        busy_rate = BUSY_UPLINK_FRACTION * self._uplink.rate
        is_busy = self._uplink.sent_bytes - self._sent_before > busy_rate * seconds
        if self._capacity < math.inf:
            self._review_limit(rate, is_busy, seconds, now)
        # One party can have any number of addresses, so the relays decide alone if there are enough of them.
        delayed_relays = sum(self._delays[relay][0] > MIN_QUEUE_DELAY_S for relay in self._relays)
        relays_agree = delayed_relays == len(self._relays) >= MIN_RELAYS_TO_OVERRULE_DENIALS
        relays_suffice = relays_agree or len(self._relays) >= MIN_RELAYS_FOR_STRONG_EVIDENCE
        delays = [each for name, each in self._delays.items() if name in self._relays or not relays_suffice]
        delayed = sum(least > MIN_QUEUE_DELAY_S for least, _ in delays)
        if delayed >= MIN_WITNESSES and delayed > REPORTS_OUTVOTED_BY_A_DENIAL * (len(delays) - delayed):
            # However few the relays are, most of them must see the queue.
            if is_busy and rate > busy_rate and 2 * delayed_relays >= len(self._relays):
                self._capacity, self._measured_at = rate, now
                self._averted_s = self._needless_s = 0.0
        elif not self._began_late and median_high(greatest for _, greatest in delays) <= MIN_QUEUE_DELAY_S:
            self._capacity = max(self._capacity, rate)

    def _review_limit(self, rate: float, is_busy: bool, seconds: float, now: float) -> None:
        """Forgets the measurement unless the arriving traffic, scaled to the full rate, would still queue."""
        full_rate = max(self._uplink.estimator.rate_without_downlink_limit, self._uplink.rate)
        load = rate * full_rate / self._uplink.rate / max(self._capacity, full_rate)
        self._averted_s = max(0.0, self._averted_s + (load / SAFE_DOWNLINK_FRACTION - 1) * seconds)
        if self._averted_s > MIN_QUEUE_DELAY_S:
            self._averted_s = self._needless_s = 0.0
        elif is_busy:
            self._needless_s += seconds
        if self._needless_s > MAX_NEEDLESS_LIMIT_S or now > self._measured_at + DOWNLINK_MEMORY_S:
            self._capacity = math.inf
