"""Turns a link's raw delay reports into queueing delays and loss levels."""

import math
from bisect import bisect
from itertools import pairwise
from random import Random

from lanternfish.link.lines.timestamps import TIMESTAMP_MODULUS, TIMESTAMP_TICKS_PER_S, Timestamps

# The lowest delay is remembered for between one and two periods of this many seconds, so that the base delay
# follows route changes and clock drift.
BASE_DELAY_PERIOD_S = 60

# A lower base delay is accepted only if no delay was higher for this many seconds. If the process pauses, a
# timestamp that waited can appear early because the clock wraps. Taking that value as the base delay would
# make every later cell appear to have been queued.
BASE_DELAY_CONFIRMATION_S = 0.2

# A neighbour reads its delays from the cells that come back, and few come back once its line has slowed. A
# link therefore reports at once if the delay jumps by this much in a stream of at least so many cells.
URGENT_DELAY_CHANGE_S, MIN_STREAM_CELLS = 0.05, 3

# The fraction lost that each level stands for. The first means that too few cells came to tell.
LOSS_LEVELS = (0.0, 0.001, 0.06, 0.15, 0.3, 0.5, 0.72, 0.92)
MAX_LOSS_WINDOW_S = 1.0  # Cells that take longer than this to make up a window are too few.
_LOSS_LEVEL_BOUNDS = [(low + high) / 2 for low, high in pairwise(LOSS_LEVELS)]
LOSS_WINDOW_CELLS = 16  # The loss rate is measured over at least this many cells.


class LinkBaseDelay:
    """Tracks the base delay of one direction of a link, to convert raw delays into queueing delays."""

    __slots__ = ("_first", "_held", "_held_since", "_least", "_least_before", "_until")

    def __init__(self) -> None:
        # The first delay measured. Later delays are unwrapped relative to this value.
        self._first: int | None = None
        self._least = self._least_before = 0
        # The highest delay in the current interval of BASE_DELAY_CONFIRMATION_S seconds, which is the
        # candidate for the base delay.
        self._held = 0
        self._held_since = self._until = math.inf

    def queue_delay_s(self, delay: int, now: float) -> float | None:
        """Returns the seconds by which a delay exceeds the base delay, or None for the first delay."""
        if self._first is None:
            self._first, self._until = delay, now + BASE_DELAY_PERIOD_S
            return None
        delay = (delay - self._first + TIMESTAMP_MODULUS // 4) % TIMESTAMP_MODULUS - TIMESTAMP_MODULUS // 4
        if self._held_since == math.inf:
            self._held, self._held_since = delay, now
        elif delay > self._held:
            self._held = delay
        if now >= self._held_since + BASE_DELAY_CONFIRMATION_S:
            self._held_since = math.inf
            if now > self._until:
                self._least_before = self._least
                self._least = self._held
                self._until = now + BASE_DELAY_PERIOD_S
            self._least = min(self._least, self._held)
        base = min(self._least, self._least_before)
        # Keeping the base needs no confirmation. BBR empties its queue too briefly to give one.
        self._least = min(self._least, max(base, delay))
        return max(0, delay - base) / TIMESTAMP_TICKS_PER_S


class DelayMeter(Timestamps):
    """Derives the queueing delay in each direction of one link from its raw delays."""

    __slots__ = ("_heard", "_inward", "_outward", "inward_s")

    def __init__(self, random: Random) -> None:
        super().__init__(random)
        # The seconds for which the latest timestamped cell from the neighbour was queued on its way to this
        # node.
        self.inward_s = 0.0
        self._heard = 0
        self._inward = LinkBaseDelay()
        self._outward = LinkBaseDelay()

    def measure_inward(self, ticks: int, heard: int, at: float) -> bool:
        """Updates `inward_s`, and returns whether the neighbour should hear of the change at once."""
        before_s, cells = self.inward_s, heard - self._heard
        self.inward_s, self._heard = self._inward.queue_delay_s(ticks, at) or 0.0, heard
        return cells >= MIN_STREAM_CELLS and abs(self.inward_s - before_s) > URGENT_DELAY_CHANGE_S

    def outward_s(self, ticks: int, at: float) -> float | None:
        return self._outward.queue_delay_s(ticks, at)


class LossMeter:
    """Measures the loss on one link, as an index into LOSS_LEVELS for each direction."""

    __slots__ = ("_began_at", "_heard", "_number", "_rounding", "inward", "outward")

    def __init__(self) -> None:
        self.inward = self.outward = 0
        self._number = self._heard = 0
        self._began_at = self._rounding = 0.0

    @property
    def delivery_fraction(self) -> float:
        """The fraction of this node's cells that reach the neighbour, according to the neighbour."""
        return 1 - LOSS_LEVELS[self.outward]

    def update_inbound_loss(self, number: int, heard: int, at: float) -> None:
        """Updates the inbound loss level from the latest cell's number and the total of cells received.

        Cell numbers restart when the link's keys change, and the measurement then restarts too.
        """
        sent = number - self._number
        if sent >= LOSS_WINDOW_CELLS:
            # Each level makes up for the rounding of the last, so that their mean is exact.
            loss = 1 - (heard - self._heard) / sent + self._rounding
            self.inward = max(1, bisect(_LOSS_LEVEL_BOUNDS, loss))
            self._rounding = min(max(loss, -LOSS_LEVELS[3]), LOSS_LEVELS[-1]) - LOSS_LEVELS[self.inward]
        if (at - self._began_at) * LOSS_WINDOW_CELLS > MAX_LOSS_WINDOW_S * max(sent, LOSS_WINDOW_CELLS):
            self.inward = 0
        if not 0 <= sent < LOSS_WINDOW_CELLS:
            self._number, self._heard, self._began_at = number, heard, at
