"""Probes a relay's uplink for more capacity so gently that quiet circuits do not notice.

A queue must be tens of milliseconds deep before the uplink estimator can measure the modem by it, and every
circuit waits in that queue. Once a relay knows its capacity, it therefore raises its rate very slowly, and
turns back as soon as nearly all its neighbours see a few more milliseconds of delay. If that does not
happen, the line has become faster, and the rate rises ever more steeply.
"""

import math
from collections.abc import Iterable

# A climb starts at this fraction of the estimated capacity, and rises by CREEP_FRACTION_PER_S each second.
CREEP_START_FRACTION = 0.975
CREEP_FRACTION_PER_S = 0.0075
# At t seconds after CREEP_S, the rate has also risen by STEEP_GROWTH * t**4 times the estimated capacity.
CREEP_S = 6.0
STEEP_GROWTH = 0.003
# Between these times of a climb, the last queue has drained and the rate is still below the capacity. The
# range of the delay that three quarters of the neighbours see then is the noise. The reports are up to
# half a second old, and the end of a queue that passed for noise would let the next one grow twice as deep.
CALM_FROM_S, CALM_UNTIL_S = 1.6, 2.8
# The relay turns back when that delay exceeds the range by the range's own width, and by this much more.
TURN_BACK_DELAY_S = 0.003
CREEP_WINDOW_S = 0.2  # Each neighbour's least delay over this many seconds of sending counts.
# When the relay turns back, the capacity is taken to be the rate that it had when the queue began. The
# queue's depth says how long before the reported cells that was, and the reports are about this old.
TURN_LAG_S = 1.0
# A few milliseconds are weak evidence, so turns never take the estimate below this much of the measured one.
MIN_MEASURED_CAPACITY_FRACTION = 0.95
# Noise can look like the start of a queue. After this many turns in a row, a full climb settles the matter.
MAX_TURNS_IN_A_ROW = 60


def creep_fraction(climbed_s: float) -> float:
    """Returns the rate after a climb of so many seconds, as a fraction of the estimated capacity."""
    steep_s = max(0.0, climbed_s - CREEP_S)
    return CREEP_START_FRACTION + CREEP_FRACTION_PER_S * climbed_s + STEEP_GROWTH * steep_s**4


class Creep:
    """Watches the neighbours' delays during slow climbs, for the first sign of a queue."""

    def __init__(self, measured_capacity: float) -> None:
        self._measured_capacity = measured_capacity
        self._low_s, self._high_s = math.inf, -math.inf  # The range of the noise during this climb.
        self._turns = 0
        self._queue_at_turn_s = 0.0

    def capacity_at_turn(self, capacity: float, climbed_s: float) -> float:
        queueing_for_s = math.sqrt(2 * self._queue_at_turn_s / CREEP_FRACTION_PER_S)
        rate = capacity * creep_fraction(climbed_s - TURN_LAG_S - queueing_for_s)
        return max(rate, MIN_MEASURED_CAPACITY_FRACTION * self._measured_capacity)

    def turns_back(self, delays: Iterable[tuple[float, str, float]], climbed_s: float) -> bool:
        """Takes when each sampled cell was sent, to which neighbour, and how long it was queued."""
        if climbed_s < CALM_FROM_S:
            return False
        samples = sorted(delays, reverse=True)
        least: dict[str, float] = {}
        for sent_at, neighbour, queued_s in samples:
            if sent_at < samples[0][0] - CREEP_WINDOW_S:
                break
            least[neighbour] = min(queued_s, least.get(neighbour, math.inf))
        if len(least) < 2 or self._turns >= MAX_TURNS_IN_A_ROW:
            return False
        common_s = sorted(least.values())[len(least) // 4]
        if climbed_s < CALM_UNTIL_S or self._low_s == math.inf:
            self._low_s, self._high_s = min(self._low_s, common_s), max(self._high_s, common_s)
            return False
        if common_s < 2 * self._high_s - self._low_s + TURN_BACK_DELAY_S:
            return False
        self._low_s, self._high_s = math.inf, -math.inf
        self._turns += 1
        self._queue_at_turn_s = common_s
        return True
