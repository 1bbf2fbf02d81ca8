"""The recent rates of an uplink's flow queues, and the rate that one more circuit would get beside them."""

import math
from collections import deque

from lanternfish.link.cell import CELL_WIRE_BYTES

FLOW_STATS_INTERVAL_S = 1.0  # The seconds between updates of the rates.
# The rate that a backlogged flow queue gets is measured over this many updates.
FAIR_RATE_AVERAGING_UPDATES = 8
# The uplink counts as crowded when a new circuit's fair rate would be below 10 kbit/s.
CROWDED_BELOW_FAIR_CELLS_PER_S = 10_000 / 8 / CELL_WIRE_BYTES


class FlowRates:
    """One uplink's statistics, in cells a second."""

    def __init__(self) -> None:
        self.ascending: list[float] = []  # The rate of each active flow queue.
        # Measured rates near one cell a second are mostly noise. While the uplink stays busy, however, its
        # virtual time advances by exactly the number of cells that a backlogged flow queue sends.
        self._virtual_times: deque[float] = deque(maxlen=FAIR_RATE_AVERAGING_UPDATES + 1)
        self._backlogged_rate = math.inf

    def update(self, rates: list[float], virtual_time: float, is_idle: bool) -> None:
        self.ascending, marks = sorted(rates), self._virtual_times
        if is_idle:
            marks.clear()
        marks.append(virtual_time)
        seconds = FAIR_RATE_AVERAGING_UPDATES * FLOW_STATS_INTERVAL_S
        self._backlogged_rate = (marks[-1] - marks[0]) / seconds if len(marks) == marks.maxlen else math.inf

    def fair_rate(self, capacity: float) -> float:
        """Returns what one more bulk circuit would get of this capacity, by max-min fairness."""
        left, claimants = capacity, len(self.ascending) + 1
        for rate in self.ascending:
            if rate * claimants >= left:
                break
            left -= rate
            claimants -= 1
        return min(left / claimants, self._backlogged_rate)
