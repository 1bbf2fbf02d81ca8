"""Measures relays' uplinks, so that claiming bandwidth does not attract traffic.

The authority asks for a packet train: a tenth of a second of cells at the claimed rate. No relay can make
them arrive faster than its link carries them. The train goes ahead of the relay's bulk circuits, so a busy
relay shows its whole uplink. Bad luck only ever slows a train, so the best of a few counts, with some slack.

A relay knows that a train is a test, so this is only an upper limit. The `scanner` package sets another.
"""

import math
from collections import deque
from collections.abc import Callable

from lanternfish.directory.authority.history import RelayHistoryEntry
from lanternfish.directory.messages import MessageType
from lanternfish.directory.periods import Periods
from lanternfish.directory.trains import MAX_TRAIN_ATTEMPTS, TRAIN_DURATION_S, train_length
from lanternfish.host import Host, Timer
from lanternfish.link import WIRE_BYTES, Kind, Link
from lanternfish.wire import Address

TRAIN_TIMEOUT_S = 0.4  # beyond the link's round trip, and again while the train is late
MAX_TRAIN_WAIT_S = 2.0
CLAIM_TOLERANCE_FACTOR = 1.5  # a claim is believed up to this many times what was seen

# A train that nearly fills our own downlink shows only that the relay is at least that fast.
DOWNLINK_SATURATION_FRACTION = 0.6
SATURATED_CLAIM_TOLERANCE_FACTOR = 4

MAX_UNMEASURED_BACKLOG = (
    64  # of relays that have had no turn yet. Beyond it they are listed without waiting for one
)
MIN_RATED_BYTES_PER_S = 8_000
RATING_HYSTERESIS_FACTOR = (
    1.25  # a rating changes only by more than this factor, which keeps differences small
)


class PacketTrain:
    """Times the cells of one train as they arrive."""

    def __init__(self) -> None:
        self._cells = 0
        self._first = self._last = 0.0

    def on_cell(self, kind: Kind, body: bytes, now: float) -> None:
        if not self._cells:
            self._first = now
        self._cells += 1
        self._last = now

    def on_link_lost(self, now: float) -> None:
        """Does nothing: the cells that arrived before the loss still count."""

    def has_ended(self, now: float) -> bool:
        return self._cells > 0 and now > self._last + TRAIN_DURATION_S

    @property
    def rate(self) -> float:
        # A few cells in a clump prove nothing, as many shapers let a burst through.
        return max(0, self._cells - 1) * WIRE_BYTES / max(self._last - self._first, TRAIN_DURATION_S / 2)


class BandwidthRating:
    """What one relay has shown that it can send."""

    timer: Timer

    def __init__(self, address: Address, key: bytes, history_entry: RelayHistoryEntry) -> None:
        self.address, self.key, self.history_entry = address, key, history_entry
        self.claim = history_entry.burst
        self.best = 0.0  # the best rate in this round of attempts
        self.attempts = 0


class BandwidthScanner:
    def __init__(
        self,
        host: Host,
        link_to: Callable[[Address, bytes, float], Link | None],
        periods: Periods,
        bandwidth: float,
        sign_credential: Callable[[bytes], bytes],
    ) -> None:
        """`bandwidth` is that of our downlink. `sign_credential` identifies us to a relay."""
        self._link_to = link_to
        self._signed_credential = sign_credential
        self._host, self._periods, self._bandwidth = host, periods, bandwidth
        self._budget = min(periods.measure_budget, bandwidth / 3)
        self._newcomers: deque[BandwidthRating] = deque()  # each rating is in at most one of these, once
        self._others: deque[BandwidthRating] = deque()
        self._rated: dict[BandwidthRating, None] = {}
        self._free_at = -math.inf
        self._timer = host.timer(self._start_next)

    @property
    def is_backlogged(self) -> bool:
        return len(self._newcomers) > MAX_UNMEASURED_BACKLOG

    def capacity(self, rating: BandwidthRating) -> int:
        return int(min(rating.claim, rating.history_entry.burst or self._periods.unproven))

    def add(self, rating: BandwidthRating, now: float) -> None:
        self._rated[rating] = None
        rating.timer = self._host.timer(lambda now: self._enqueue(rating, now))
        # The other authorities have just met the same relay. Trains sent at once would slow each other, so we
        # wait a random time.
        wait = self._periods.remeasure if rating.history_entry.burst else self._periods.retry
        rating.timer.set(now + self._host.random.uniform(0, wait))

    def remove(self, rating: BandwidthRating) -> None:
        del self._rated[rating]
        rating.timer.cancel()
        for queue in self._newcomers, self._others:
            if rating in queue:
                queue.remove(rating)

    def claim(self, rating: BandwidthRating, claim: int, now: float) -> None:
        if claim > rating.claim and rating.timer.armed:
            rating.timer.set_by(now + self._periods.remeasure)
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
        if link is None:  # an outbound-only relay without a link sends nothing, like a silent one
            self._record_measurement(rating, 0, now)
            self._timer.set(now)
            return
        cells = train_length(min(rating.claim, self._bandwidth))
        circuit_id = self._host.random.randrange(1, 1 << 24)
        link.circuits[circuit_id] = train
        request = self._signed_credential(rating.key) + circuit_id.to_bytes(3) + cells.to_bytes(3)
        for _ in range(2):
            link.send_message(MessageType.GAUGE, request, now)

        give_up_at = now + MAX_TRAIN_WAIT_S

        def finish(now: float) -> None:
            if now < give_up_at and not link.closed and not train.has_ended(now):
                self._host.timer(finish, now + TRAIN_TIMEOUT_S)
                return
            link.circuits.pop(circuit_id, None)
            if rating in self._rated:
                self._record_measurement(rating, train.rate, now)

        self._host.timer(finish, now + link.rtt + TRAIN_TIMEOUT_S)
        self._free_at = now + cells * WIRE_BYTES / self._budget * self._periods.slowdown_factor(
            len(self._rated)
        )
        self._timer.set(self._free_at)

    def _record_measurement(self, rating: BandwidthRating, rate: float, now: float) -> None:
        rating.best, rating.attempts = max(rating.best, rate), rating.attempts + 1
        at_our_limit = rating.best >= DOWNLINK_SATURATION_FRACTION * self._bandwidth
        shown = rating.best * (SATURATED_CLAIM_TOLERANCE_FACTOR if at_our_limit else CLAIM_TOLERANCE_FACTOR)
        passed = at_our_limit or shown >= rating.claim
        if not passed and rating.attempts < MAX_TRAIN_ATTEMPTS:
            # Another authority's train may have been in the way, and it will try again too.
            rating.timer.set(now + self._host.random.uniform(0, self._periods.retry * 2**rating.attempts))
            return
        before = rating.history_entry.burst
        # One bad round costs at most half, but a relay that stops sending trains keeps on falling.
        proven = round(min(rating.claim, max(shown, before / 2, MIN_RATED_BYTES_PER_S)))
        if (
            proven == rating.claim
            or not before / RATING_HYSTERESIS_FACTOR < proven < before * RATING_HYSTERESIS_FACTOR
        ):
            rating.history_entry.burst = proven
        rating.best, rating.attempts = 0, 0
        pause = self._periods.measure if passed else self._periods.remeasure
        rating.timer.set(now + pause * self._host.random.uniform(0.5, 1.5))
