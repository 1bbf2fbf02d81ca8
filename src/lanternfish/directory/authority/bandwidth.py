"""Measures relays' upload bandwidth, so that a relay cannot attract traffic by overstating it.

The authority asks the relay for a packet train: a tenth of a second of cells at the claimed rate. A relay
cannot make those cells arrive faster than its link carries them. The train has priority over the relay's bulk
circuits, so even a busy relay shows its whole uplink. Interference can only slow a train, so the best of
several trains counts, with some tolerance.

A relay knows that a train is a test, so the result is only an upper limit on the relay's weight. The
`scanner` package sets a second limit, from circuits that the relay cannot recognise as tests.
"""

import math
from collections import deque
from collections.abc import Callable

from lanternfish.directory.authority.history import RelayHistoryEntry
from lanternfish.directory.messages import MessageType
from lanternfish.directory.periods import DirectoryTimings
from lanternfish.directory.trains import (
    MAX_PACKET_TRAIN_ATTEMPTS,
    PACKET_TRAIN_DURATION_S,
    packet_train_cell_count,
)
from lanternfish.host import Host, Timer
from lanternfish.link import CELL_WIRE_BYTES, CellKind, Link
from lanternfish.wire import Address

# The authority waits one round trip plus this long for a packet train, and then checks again at this
# interval.
PACKET_TRAIN_TIMEOUT_S = 0.4
MAX_PACKET_TRAIN_WAIT_S = 2.0  # The authority stops waiting for a packet train after this long.
# A relay's claimed bandwidth is accepted up to this multiple of the measured rate.
BANDWIDTH_CLAIM_TOLERANCE_FACTOR = 1.5

# A packet train that uses more than this fraction of the authority's own downlink shows only that the relay
# is at least that fast. The relay's claim then gets the larger tolerance below.
DOWNLINK_SATURATION_FRACTION = 0.6
SATURATED_CLAIM_TOLERANCE_FACTOR = 4

# When more relays than this are waiting for their first measurement, new relays are listed without waiting
# for one.
MAX_UNMEASURED_RELAYS = 64
MIN_RATED_BYTES_PER_S = 8_000  # No relay is rated lower than this, however slow its measurements.
# A relay's bandwidth rating changes only by more than this factor, which keeps consensus diffs small.
RATING_HYSTERESIS_FACTOR = 1.25


class PacketTrain:
    """Measures the arrival rate of the burst of cells that a relay sends for a bandwidth test."""

    def __init__(self) -> None:
        self._cells = 0
        self._first = self._last = 0.0

    def on_cell(self, kind: CellKind, body: bytes, now: float) -> None:
        if not self._cells:
            self._first = now
        self._cells += 1
        self._last = now

    def on_link_lost(self, now: float) -> None:
        """Does nothing, because the cells that arrived before the link was lost still count."""

    def has_ended(self, now: float) -> bool:
        return self._cells > 0 and now > self._last + PACKET_TRAIN_DURATION_S

    @property
    def rate(self) -> float:
        # The measured duration has a lower bound, because many traffic shapers let a short burst through at
        # more than the sustained rate.
        return (
            max(0, self._cells - 1)
            * CELL_WIRE_BYTES
            / max(self._last - self._first, PACKET_TRAIN_DURATION_S / 2)
        )


class BandwidthRating:
    """The state of one relay's bandwidth measurement: its claim, and its best result in this round."""

    timer: Timer

    def __init__(self, address: Address, key: bytes, history_entry: RelayHistoryEntry) -> None:
        self.address = address
        self.key = key
        self.history_entry = history_entry
        self.claim = history_entry.burst
        self.best = 0.0  # The highest rate measured in the current round of attempts.
        self.attempts = 0


class BandwidthScanner:
    """Schedules packet trains for all relays within a bandwidth budget, and rates each relay by them."""

    def __init__(
        self,
        host: Host,
        link_to: Callable[[Address, bytes, float], Link | None],
        has_received_since: Callable[[float], bool],
        periods: DirectoryTimings,
        bandwidth: float,
        sign_credential: Callable[[bytes], bytes],
    ) -> None:
        """`bandwidth` is the authority's own downlink rate.

        `sign_credential` takes a relay's key, and returns the signature by which the authority identifies
        itself to that relay.
        """
        self._link_to = link_to
        self._has_received_since = has_received_since
        self._signed_credential = sign_credential
        self._host = host
        self._periods = periods
        self._bandwidth = bandwidth
        self._budget = min(periods.measure_budget, bandwidth / 3)
        # Relays that are due for a measurement wait in one of these two queues, at most once. Relays that
        # have never been measured go first.
        self._newcomers: deque[BandwidthRating] = deque()
        self._others: deque[BandwidthRating] = deque()
        self._rated: dict[BandwidthRating, None] = {}
        self._free_at = -math.inf
        self._timer = host.timer(self._start_next)

    @property
    def is_backlogged(self) -> bool:
        return len(self._newcomers) > MAX_UNMEASURED_RELAYS

    def rated_capacity(self, rating: BandwidthRating) -> int:
        return int(min(rating.claim, rating.history_entry.burst or self._periods.unproven))

    def add(self, rating: BandwidthRating, now: float) -> None:
        self._rated[rating] = None
        rating.timer = self._host.timer(lambda now: self._enqueue(rating, now))
        # The other authorities have just admitted the same relay. Simultaneous packet trains would slow each
        # other, so each authority waits for a random time.
        wait = self._periods.remeasure if rating.history_entry.burst else self._periods.retry
        rating.timer.set(now + self._host.random.uniform(0, wait))

    def remove(self, rating: BandwidthRating) -> None:
        del self._rated[rating]
        rating.timer.cancel()
        for queue in self._newcomers, self._others:
            if rating in queue:
                queue.remove(rating)

    def update_claimed_bandwidth(self, rating: BandwidthRating, claim: int, now: float) -> None:
        if claim > rating.claim and rating.timer.armed:
            rating.timer.set_no_later_than(now + self._periods.remeasure)
        rating.claim = claim

    def _enqueue(self, rating: BandwidthRating, now: float) -> None:
        (self._others if rating.history_entry.burst else self._newcomers).append(rating)
        self._timer.set(max(now, self._free_at))

    def _start_next(self, now: float) -> None:
        queue = self._newcomers or self._others
        if not queue:
            return
        rating, train = queue.popleft(), PacketTrain()
        link = self._link_to(rating.address, rating.key, now)
        # An outbound-only relay that has no link to this authority is treated as a relay that sent nothing.
        if link is None:
            self._record_measurement(rating, 0, now - MAX_PACKET_TRAIN_WAIT_S, now)
            self._timer.set(now)
            return
        cells = packet_train_cell_count(min(rating.claim, self._bandwidth))
        circuit_id = self._host.random.randrange(1, 1 << 24)
        link.circuits[circuit_id] = train
        request = self._signed_credential(rating.key) + circuit_id.to_bytes(3) + cells.to_bytes(3)
        for _ in range(2):
            link.send_message(MessageType.GAUGE, request, now)

        began, give_up_at = now, now + MAX_PACKET_TRAIN_WAIT_S

        def finish(now: float) -> None:
            if now < give_up_at and not link.closed and not train.has_ended(now):
                self._host.timer(finish, now + PACKET_TRAIN_TIMEOUT_S)
                return
            link.circuits.pop(circuit_id, None)
            if rating in self._rated:
                self._record_measurement(rating, train.rate, began, now)

        self._host.timer(finish, now + link.rtt + PACKET_TRAIN_TIMEOUT_S)
        self._free_at = now + cells * CELL_WIRE_BYTES / self._budget * self._periods.slowdown_factor(
            len(self._rated)
        )
        self._timer.set(self._free_at)

    def _record_measurement(self, rating: BandwidthRating, rate: float, began: float, now: float) -> None:
        if not rate and not self._has_received_since(began):
            # Nothing arrived from anybody, so the authority may be offline, and the attempt does not count.
            rating.timer.set(now + self._host.random.uniform(0, self._periods.probe))
            return
        rating.best, rating.attempts = max(rating.best, rate), rating.attempts + 1
        at_our_limit = rating.best >= DOWNLINK_SATURATION_FRACTION * self._bandwidth
        shown = rating.best * (
            SATURATED_CLAIM_TOLERANCE_FACTOR if at_our_limit else BANDWIDTH_CLAIM_TOLERANCE_FACTOR
        )
        passed = at_our_limit or shown >= rating.claim
        if not passed and rating.attempts < MAX_PACKET_TRAIN_ATTEMPTS:
            # The measurement is retried after a random delay, because another authority's packet train may
            # have interfered, and that authority will retry too.
            rating.timer.set(now + self._host.random.uniform(0, self._periods.retry * 2**rating.attempts))
            return
        before = rating.history_entry.burst
        # One bad round of measurements lowers a rating by at most half, but the rating of a relay that stops
        # sending packet trains keeps falling.
        proven = round(min(rating.claim, max(shown, before / 2, MIN_RATED_BYTES_PER_S)))
        if (
            proven == rating.claim
            or not before / RATING_HYSTERESIS_FACTOR < proven < before * RATING_HYSTERESIS_FACTOR
        ):
            rating.history_entry.burst = proven
        rating.best, rating.attempts = 0, 0
        pause = self._periods.measure if passed else self._periods.remeasure
        rating.timer.set(now + pause * self._host.random.uniform(0.5, 1.5))
