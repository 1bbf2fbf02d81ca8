"""Separates the two congestion signals, delay and loss, from the delay and loss of an idle path."""

import math
from collections import deque

from lanternfish.transport.congestion import DeliverySample

# The base delay is the lowest one-way delay in the last BASE_DELAY_EPOCHS_KEPT periods of BASE_DELAY_EPOCH_S
# seconds, so that it follows clock drift and route changes.
BASE_DELAY_EPOCH_S = 30.0
BASE_DELAY_EPOCHS_KEPT = 3
EMPTY_QUEUE_DELAY_S = (
    0.03  # A delay within this many seconds of the base delay shows that the queue was empty.
)

# Loss is measured in rounds. A round lasts at least this many cells, this many seconds and one round trip.
MIN_LOSS_ROUND_CELLS = 200
MIN_LOSS_ROUND_S = 0.1
INITIAL_RANDOM_LOSS_FRACTION = 0.25  # The random loss rate that is assumed until the path has been measured.
# The assumed loss rate has the same weight in the average as this many measured cells.
RANDOM_LOSS_WINDOW_CELLS = 100.0
MAX_RANDOM_LOSS_FRACTION = (
    0.4  # A loss rate above this value is always attributed to congestion, never to random loss.
)

RATE_CAP_FRACTION_AFTER_LOSS = (
    0.9  # Excessive loss caps the rate at this fraction of the rate that the bottleneck delivered.
)
# A rate cap is raised after each round without excessive loss, by a fraction that grows until the cap is
# removed.
INITIAL_RATE_CAP_GROWTH = 0.01
RATE_CAP_GROWTH_ACCELERATION = 1.7


class PathBaseDelay:
    """Tracks the base delay: the one-way delay of an empty path, including the offset between the clocks.

    A standing queue would eventually be mistaken for part of the base delay. So if no sample in an epoch came
    near the base delay, the connection drains its backlog once. Epochs are counted from the connection's
    first sample, so their timing reveals nothing about the host's clock.
    """

    __slots__ = ("_epoch_ends", "_lowest", "_lows", "wants_drain")

    def __init__(self) -> None:
        # Requests a drain of the backlog. The congestion controller resets this flag.
        self.wants_drain = False
        self._lows: deque[float] = deque([math.inf], maxlen=BASE_DELAY_EPOCHS_KEPT)
        self._lowest = math.inf
        self._epoch_ends = math.inf

    def update_queue_delay(self, sample: DeliverySample, now: float) -> float:
        """Updates the base delay, and returns the seconds that the sampled cell spent in queues."""
        delay = sample.arrived - sample.sent
        if self._epoch_ends == math.inf:
            self._epoch_ends = now + BASE_DELAY_EPOCH_S
        elif now > self._epoch_ends:
            self.wants_drain = self._lows[-1] > self._lowest + EMPTY_QUEUE_DELAY_S
            self._epoch_ends = now + BASE_DELAY_EPOCH_S
            self._lows.append(math.inf)
            self._lowest = min(self._lows)
        if delay < self._lows[-1]:
            self._lows[-1] = delay
            self._lowest = min(self._lowest, delay)
        return delay - self._lowest


class LossMonitor:
    """Estimates the path's random loss rate, and caps the sending rate when loss is clearly higher.

    Excess loss is the only congestion signal that a shallow buffer or a traffic policer gives. The cap is an
    experiment: if the loss rate does not fall, this connection did not cause the loss, so the cap is removed
    and that loss rate becomes the new estimate of random loss.
    """

    __slots__ = (
        "_growth",
        "_normal",
        "_start",
        "_suspect",
        "_valid_from",
        "_warned",
        "_weight",
        "ceiling",
    )

    def __init__(self) -> None:
        self.ceiling = math.inf
        self._normal = INITIAL_RANDOM_LOSS_FRACTION
        self._weight = (
            RANDOM_LOSS_WINDOW_CELLS  # The number of cells on which the estimate of random loss is based.
        )
        self._start: DeliverySample | None = None
        self._valid_from = 0
        self._warned = False  # Whether the previous round had excessive loss.
        # The loss rate that triggered the cap, kept until the next round shows whether the cap helped.
        self._suspect = 0.0
        self._growth = 0.0

    def cells_through_bottleneck(
        self, start: DeliverySample, end: DeliverySample, overflowing: bool
    ) -> float:
        """Estimates how many cells crossed the bottleneck between two samples, counting random losses."""
        sent, received = end.ordinal - start.ordinal, end.received - start.received
        margin = self._margin(sent) / (3 if overflowing else 1)
        return received / (1 - self._normal) if 1 - received / sent > self._normal + margin else sent

    def _margin(self, cells: int) -> float:
        # The margin is about three standard deviations of the measured loss rate, assuming that losses come
        # in bursts of three. It includes the uncertainty in the estimate of random loss.
        return 0.03 + 5 * math.sqrt(max(self._normal, 0.02) * (1 / cells + 0.5 / self._weight))

    def ignore_losses(self, cells: int) -> None:
        """Ignores losses among the connection's first `cells` cells, because their cause is already known."""
        self._valid_from = max(self._valid_from, cells)

    def stand_down(self, cells: int) -> None:
        """Removes the cap and ignores the losses so far, because the receiver is answering them itself."""
        self.ignore_losses(cells)
        self.ceiling, self._suspect, self._warned = math.inf, 0.0, False

    def on_delivery_sample(self, sample: DeliverySample, rate: float, rtt: float, sent: int) -> None:
        start = self._start
        if start is None or start.ordinal < self._valid_from:
            self._start = sample
            return
        cells, seconds = sample.ordinal - start.ordinal, sample.sent - start.sent
        if cells < MIN_LOSS_ROUND_CELLS or seconds < max(rtt, MIN_LOSS_ROUND_S):
            return
        self._start = sample
        received = sample.received - start.received
        loss = 1 - received / cells
        suspect, self._suspect = self._suspect, 0.0
        margin = self._margin(cells)
        excessive = loss > min(self._normal + margin, MAX_RANDOM_LOSS_FRACTION + 3 / math.sqrt(cells))
        warned, self._warned = self._warned, excessive
        if suspect and (suspect + self._normal) / 2 < loss <= MAX_RANDOM_LOSS_FRACTION:
            self._normal, self._weight, self.ceiling = loss, cells, math.inf
        elif excessive and not warned and self.ceiling == math.inf:
            # A single round of excessive loss may be chance, and recovery from a needless cap takes many
            # rounds. Wait for a second such round.
            pass
        elif excessive:
            self._suspect, self._valid_from, self._growth = loss, sent, INITIAL_RATE_CAP_GROWTH
            # The round may have included an application-limited pause, so one cut removes at most two thirds
            # of the rate.
            self.ceiling = max(
                rate / 3, RATE_CAP_FRACTION_AFTER_LOSS * received / (1 - self._normal) / seconds
            )
            self._weight = min(self._weight, MIN_LOSS_ROUND_CELLS)
        else:
            if self.ceiling == math.inf or suspect or loss < self._normal + margin / 4:
                self._weight = min(self._weight + cells, 10 * cells)
                self._normal += (min(loss, MAX_RANDOM_LOSS_FRACTION) - self._normal) * cells / self._weight
            self._growth *= RATE_CAP_GROWTH_ACCELERATION
            self.ceiling = self.ceiling * (1 + self._growth) if self._growth < 1 else math.inf
