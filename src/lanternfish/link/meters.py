"""Turns a link's raw delay reports into queueing delays and loss levels, and feeds them to the estimators.

The cell plane only records raw delays and counts. It may hand them over in batches, so each comes with `at`,
the time at which its cell arrived, which can be earlier than `now`.
"""

import math
from bisect import bisect
from itertools import pairwise
from random import Random
from typing import Protocol

from lanternfish.host import Host
from lanternfish.link.grants import GrantedLink, Grants
from lanternfish.link.timestamps import TIMESTAMP_MODULUS, TIMESTAMP_TICKS_PER_S, Timestamps
from lanternfish.link.uplink import Uplink
from lanternfish.link.witnesses import DelaySample

CLOCK_ROUNDING_S = 2 / TIMESTAMP_TICKS_PER_S  # The error in a delay that two clocks' whole ticks can cause.

# The lowest delay is remembered for between one and two periods of this many seconds, so that the base delay
# follows route changes and clock drift.
BASE_DELAY_PERIOD_S = 60

# A lower base delay is accepted only if no delay was higher for this many seconds. If the process pauses, a
# timestamp that waited can appear early because the clock wraps. Taking that value as the base delay would
# make every later cell appear to have been queued.
BASE_DELAY_CONFIRMATION_S = 0.2

# On an overloaded machine, a cell also waits for the event loop before it is sent and after it arrives, and
# the longest waits are well above the average. This multiple of the event loop's lag is therefore subtracted
# from each measured delay.
LOOP_LAG_CORRECTION_FACTOR = 4

# The round-trip estimate may rise by this factor and this amount with each sample, so that it can follow a
# change to a longer route.
RTT_GROWTH_FACTOR, RTT_GROWTH_S = 1.01, 1e-4

# A neighbour reads its delays from the cells that come back, and few come back once its line has slowed. A
# link therefore reports at once if the delay jumps by this much in a stream of at least so many cells.
URGENT_DELAY_CHANGE_S, MIN_STREAM_CELLS = 0.05, 3

# A link counts as healthy while its cells are queued for less than this, and more than this fraction arrives.
DEEP_QUEUE_DELAY_S, HEAVY_LOSS_DELIVERY_FRACTION = 0.08, 0.5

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


class MeasuredLink(GrantedLink, Protocol):
    """The parts of an encrypted link that its reports update."""

    meter: DelayMeter
    _losses: LossMeter
    rtt: float
    healthy_at: float

    def ping(self, now: float) -> None: ...


class ReportReader:
    """Reads the reports of all of a node's links, on behalf of its uplink and its downlink."""

    def __init__(self, host: Host, uplink: Uplink, downlink: Grants | None) -> None:
        self._host, self._uplink, self._downlink = host, uplink, downlink

    def on_timestamp(
        self, link: MeasuredLink, ticks: int, loss_level: int, number: int, heard: int, at: float, now: float
    ) -> None:
        """Handles a timestamped cell. It had this `number`, and brought the cells received to `heard`."""
        link._losses.outward = loss_level
        link._losses.update_inbound_loss(number, heard, at)
        if link.meter.measure_inward(ticks, heard, at):
            link.ping(now)
        if self._downlink:
            inward_s = link.meter.inward_s - LOOP_LAG_CORRECTION_FACTOR * self._host.lag
            self._downlink.on_timestamp(link, heard, inward_s, at, now)

    def on_echo(
        self, link: MeasuredLink, sent_at: float, sent_cells: int, ticks: int, at: float, now: float
    ) -> None:
        """Handles the first echo of a timestamp, which was sent in the uplink's cell number `sent_cells`."""
        queued_s = link.meter.outward_s(ticks, at)
        if queued_s and queued_s > at - sent_at + CLOCK_ROUNDING_S:
            # No cell can have queued for longer than it has existed. Either the neighbour lies, or it echoes
            # an older timestamp that had the same tag before the clock wrapped.
            return
        # The echoed timestamp had to wait for a cell to carry it, so the sample is only an upper bound on the
        # round-trip time.
        link.rtt = min(at - sent_at, link.rtt * RTT_GROWTH_FACTOR + RTT_GROWTH_S)
        if queued_s is not None:
            own_delay_s = self._host.send_delay_s(sent_at) + LOOP_LAG_CORRECTION_FACTOR * self._host.lag
            queued_s = max(0.0, queued_s - own_delay_s)
            arriving, (name, is_relay) = link._losses.delivery_fraction, link.reporter
            sample = DelaySample(sent_at, sent_cells, queued_s, name, arriving, is_relay)
            self._uplink.estimator.on_delay_sample(sample, now)
            if queued_s < DEEP_QUEUE_DELAY_S and arriving > HEAVY_LOSS_DELIVERY_FRACTION:
                link.healthy_at = at
