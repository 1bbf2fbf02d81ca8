"""Separates the two signs of congestion, delay and loss, from what the path has even when idle."""

import math
from collections import deque

from lanternfish.transport.congestion import Sample

# The baseline is the lowest delay of the last few epochs, so that it follows drifting clocks and new routes.
EPOCH = 30.0
EPOCHS = 3
NEAR_BASELINE = 0.03

# Loss is judged over at least this many cells, and a round trip.
ROUND_CELLS = 200
MIN_ROUND = 0.1
USUAL_LOSS = 0.25  # assumed until measured
USUAL_LOSS_CELLS = 100.0  # that assumption weighs as much as this many
WORST_LOSS = 0.4  # more than this is congestion, whatever the path seems to say

CAP_MARGIN = 0.9  # of what got through
# A cap rises each round, by a fraction that grows until the cap is lifted.
FIRST_GROWTH = 0.01
GROWTH_FACTOR = 1.7


class Baseline:
    """The one-way delay of an empty path, offset between the two clocks included.

    A standing queue would in time pass for the baseline. So if an epoch never came near it, the connection
    drains its backlog once. Epochs count from the connection's start, so they reveal nothing of the host's
    clock.
    """

    __slots__ = ("_epoch_ends", "_lowest", "_lows", "wants_drain")

    def __init__(self) -> None:
        self.wants_drain = False  # for the controller to clear
        self._lows: deque[float] = deque([math.inf], maxlen=EPOCHS)
        self._lowest = math.inf
        self._epoch_ends = math.inf

    def queue(self, sample: Sample, now: float) -> float:
        """The seconds that the cell spent in queues."""
        delay = sample.arrived - sample.sent
        if self._epoch_ends == math.inf:
            self._epoch_ends = now + EPOCH
        elif now > self._epoch_ends:
            self.wants_drain = self._lows[-1] > self._lowest + NEAR_BASELINE
            self._epoch_ends = now + EPOCH
            self._lows.append(math.inf)
            self._lowest = min(self._lows)
        if delay < self._lows[-1]:
            self._lows[-1] = delay
            self._lowest = min(self._lowest, delay)
        return delay - self._lowest


class LossWatch:
    """Learns the path's random loss, and caps the rate when there is clearly more.

    Such loss is the only sign that a short buffer or a policer gives. The cap is an experiment: if the loss
    stays as it was, we did not cause it, and it becomes the new normal.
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
        self._normal = USUAL_LOSS
        self._weight = USUAL_LOSS_CELLS  # how many cells `_normal` rests on
        self._start: Sample | None = None
        self._valid_from = 0
        self._warned = False  # the last round lost too much
        self._suspect = 0.0  # the loss that caused the cap, until the next round shows if it helped
        self._growth = 0.0

    def carried(self, start: Sample, end: Sample, overflowing: bool) -> float:
        """How many cells the bottleneck passed between two samples. Those lost at random count."""
        sent, received = end.ordinal - start.ordinal, end.received - start.received
        margin = self._margin(sent) / (3 if overflowing else 1)
        return received / (1 - self._normal) if 1 - received / sent > self._normal + margin else sent

    def _margin(self, cells: int) -> float:
        # About three standard deviations if losses come in runs of three, allowing for the error in
        # `_normal`.
        return 0.03 + 5 * math.sqrt(max(self._normal, 0.02) * (1 / cells + 0.5 / self._weight))

    def excuse(self, cells: int) -> None:
        """Ignores any loss among the connection's first `cells`, because it has another explanation."""
        self._valid_from = max(self._valid_from, cells)

    def observe(self, sample: Sample, rate: float, rtt: float, sent: int) -> None:
        start = self._start
        if start is None or start.ordinal < self._valid_from:
            self._start = sample
            return
        cells, seconds = sample.ordinal - start.ordinal, sample.sent - start.sent
        if cells < ROUND_CELLS or seconds < max(rtt, MIN_ROUND):
            return
        self._start = sample
        received = sample.received - start.received
        loss = 1 - received / cells
        suspect, self._suspect = self._suspect, 0.0
        margin = self._margin(cells)
        excessive = loss > min(self._normal + margin, WORST_LOSS + 3 / math.sqrt(cells))
        warned, self._warned = self._warned, excessive
        if suspect and (suspect + self._normal) / 2 < loss <= WORST_LOSS:
            self._normal, self._weight, self.ceiling = loss, cells, math.inf
        elif excessive and not warned and self.ceiling == math.inf:
            pass  # one long run of losses is bad luck, and a needless cap takes many rounds to outgrow
        elif excessive:
            self._suspect, self._valid_from, self._growth = loss, sent, FIRST_GROWTH
            # The round may have included a pause for lack of data, so one cut takes at most two thirds.
            self.ceiling = max(rate / 3, CAP_MARGIN * received / (1 - self._normal) / seconds)
            self._weight = min(self._weight, ROUND_CELLS)
        else:
            if self.ceiling == math.inf or suspect or loss < self._normal + margin / 4:
                self._weight = min(self._weight + cells, 10 * cells)
                self._normal += (min(loss, WORST_LOSS) - self._normal) * cells / self._weight
            self._growth *= GROWTH_FACTOR
            self.ceiling = self.ceiling * (1 + self._growth) if self._growth < 1 else math.inf
