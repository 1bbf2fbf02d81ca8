"""Strict priority for the cells of quiet circuits.

Whether a circuit is quiet depends only on when its own cells arrived, so nothing that other circuits do can
take its priority away. Many circuits that only look quiet can take neither the whole uplink, nor the place of
another user's circuit. journal/queue.md has the measurements.
"""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Hashable
from typing import Generic, TypeVar

# A circuit's activity in one direction is a count of its cells that decays with this time constant. A steady
# flow of one cell a second has an activity of 4.5.
ACTIVITY_DECAY_S = 4.0
# Cells that are closer together than this form a burst. From the third on, each counts as BURST_CELL_ACTIVITY
# cells. Otherwise a circuit that sends rare bursts would be quieter than one that sends a cell a second.
BURST_GAP_S = 0.25
BURST_CELL_ACTIVITY = 6.0
# A circuit is busy for MAX_BUSY_S once its activity in either direction exceeds this, which takes over three
# cells a second, or four at once.
BUSY_ACTIVITY = 12.75
MAX_BUSY_S = 10.0
# Each cell above this activity, which is that of about two cells a second, keeps a busy circuit busy for
# STILL_BUSY_S longer. A download on a crowded relay is that slow too, but it often probes for more.
STILL_BUSY_ACTIVITY = 9.0
STILL_BUSY_S = 2.0

# Quiet cells go in the order of their circuits' activity, but all circuits below this activity are equal.
# Otherwise a burst from idle circuits would overtake the others for as long as it lasted.
LEAST_RANKED_ACTIVITY = 5.0
# A circuit ranks just behind those for this long after its first cell, since downloads also begin quietly.
# So does the second cell of a burst.
PROBATION_S = 5.0
LEAST_RANKED_ACTIVITY_ON_PROBATION = 5.5
# In a large crowd, a download may get only about a cell a second for as long as it lasts. A circuit that has
# ever sent MAX_SURPLUS_CELLS more than QUIET_CELLS_PER_S allows therefore ranks behind a quiet one that has
# just sent a keepalive. Cells that a stall has bunched stay below that. Its first OPENING_S do not count.
QUIET_CELLS_PER_S, MAX_SURPLUS_CELLS = 1.2, 12
OPENING_S = 5.0
LEAST_RANKED_ACTIVITY_IF_FORMERLY_BUSY = 7.0

LAST_RANK = BUSY_ACTIVITY
# One user may have this many cells waiting in the first two ranks. That user's further quiet cells rank last.
MAX_FIRST_RANKED_CELLS_PER_USER = 4
# When more quiet cells than this are waiting, the half that ranks last is left to the fair queue.
MAX_QUIET_TURNS = 2048
# Once quiet cells have been sent this many times more often than other waiting cells, the two take turns.
MAX_QUIET_LEAD_CELLS = 128
# Cells that rank ahead of the slowed downloads may extend that lead to this many. Beyond it, four of them go
# for each other cell. They may thus take four fifths of the uplink, but only if they alone need over half.
MAX_QUIETEST_LEAD_CELLS = 2 * MAX_QUIET_LEAD_CELLS
QUIETEST_CELLS_PER_OTHER_CELL = 4

FlowT = TypeVar("FlowT")


class Activity:
    """Measures how much one direction of a circuit has sent lately."""

    __slots__ = ("_busy_until", "_first_at", "_is_close", "_last_at", "_level", "_surplus")

    def __init__(self) -> None:
        self._busy_until = self._first_at = self._last_at = -math.inf
        self._level = self._surplus = 0.0
        self._is_close = False  # Whether the latest cell closely followed the one before.

    def count_cell(self, now: float) -> None:
        gap, self._last_at = now - self._last_at, now
        if gap == math.inf:
            self._first_at = now
        if now > self._first_at + OPENING_S and not self._was_busy():
            self._surplus = max(0.0, self._surplus - QUIET_CELLS_PER_S * gap) + 1
        was_close, self._is_close = self._is_close, gap < BURST_GAP_S
        weight = BURST_CELL_ACTIVITY if was_close and self._is_close else 1
        self._level = self._level * math.exp(-gap / ACTIVITY_DECAY_S) + weight
        if self._level > BUSY_ACTIVITY:
            self._level, self._busy_until = BUSY_ACTIVITY, now + MAX_BUSY_S
        elif self._level > STILL_BUSY_ACTIVITY and now < self._busy_until:
            self._busy_until = min(self._busy_until + STILL_BUSY_S, now + MAX_BUSY_S)

    def rank(self, reverse: "Activity", now: float) -> float | None:
        """Returns the latest cell's place among quiet cells, lowest first, or None if its circuit is busy.

        The busier direction counts, so a download's acknowledgements do not pass for a quiet circuit.
        """
        if now < self._busy_until or now < reverse._busy_until:
            return None
        on_probation = self._is_close or now < self._first_at + PROBATION_S
        return max(
            self._level,
            reverse._level * math.exp((reverse._last_at - now) / ACTIVITY_DECAY_S),
            LEAST_RANKED_ACTIVITY_ON_PROBATION if on_probation else LEAST_RANKED_ACTIVITY,
            LEAST_RANKED_ACTIVITY_IF_FORMERLY_BUSY if self._was_busy() or reverse._was_busy() else 0,
        )

    def _was_busy(self) -> bool:
        return self._surplus > MAX_SURPLUS_CELLS


class QuietQueue(Generic[FlowT]):
    """The order in which waiting quiet cells are sent. Each entry gives a flow queue one extra turn."""

    def __init__(self) -> None:
        self.turns: list[tuple[float, int, FlowT, Hashable]] = []
        self._order = itertools.count()
        self._first_ranked: Counter[Hashable] = Counter()  # Each user's turns that wait in the first ranks.

    def add(self, flow_queue: FlowT, rank: float, user: Hashable) -> None:
        if user is None or rank > LEAST_RANKED_ACTIVITY_ON_PROBATION:
            user = None
        elif self._first_ranked[user] < MAX_FIRST_RANKED_CELLS_PER_USER:
            self._first_ranked[user] += 1
        else:
            rank, user = LAST_RANK, None
        heapq.heappush(self.turns, (rank, next(self._order), flow_queue, user))
        if len(self.turns) > MAX_QUIET_TURNS:
            self.turns[:] = heapq.nsmallest(MAX_QUIET_TURNS // 2, self.turns)
            self._first_ranked = Counter(user for *_, user in self.turns if user is not None)

    @property
    def max_lead(self) -> int:
        """The lead over the other waiting cells at which the next quiet cell must give way to one."""
        is_quietest = self.turns[0][0] < LEAST_RANKED_ACTIVITY_IF_FORMERLY_BUSY
        return MAX_QUIETEST_LEAD_CELLS + 1 if is_quietest else MAX_QUIET_LEAD_CELLS

    def pop(self) -> FlowT:
        _, _, flow_queue, user = heapq.heappop(self.turns)
        if user is not None:
            self._first_ranked[user] -= 1
            if not self._first_ranked[user]:
                del self._first_ranked[user]
        return flow_queue
