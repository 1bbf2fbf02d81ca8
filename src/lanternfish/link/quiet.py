"""The fair queue's one priority rule: the least noisy circuit goes first.

A circuit's noise is a fading count of the cells that closely followed another. It depends only on when the
circuit's own cells arrived, so nothing that other circuits do can take its priority away, and nothing that it
once did counts for ever. A download is noisy however slow it is, because it speeds up whenever it meets no
queue. journal/queue.md has the measurements.
"""

import heapq
import itertools
from collections.abc import Hashable
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from lanternfish.link.uplink import FlowQueue

# A cell adds no noise if it follows the one before by this long, 1/16 at half of it, and 1 in a burst.
QUIET_GAP_S = 1.0
NOISE_MEMORY_S = 30.0  # The time constant with which noise fades.

# Circuits up to this noise are equal, and go in the order of arrival. A keepalive therefore costs a circuit
# nothing, and a stream of cells from idle circuits cannot overtake it.
QUIET_NOISE = 2.0
NEW_CIRCUIT_NOISE = 3.0  # Downloads also begin quietly, so a new circuit starts behind the quiet ones.
BUSY_NOISE = 8.0  # From this noise on, a circuit has only its fair share.
MAX_NOISE = 16.0

# A cell that goes ahead adds one to the lead, and a cell of the fair queue takes one away. At this lead the
# fair queue goes next, so it keeps half of the uplink.
MAX_LEAD_CELLS = 128
# A cell of the first rank adds only this, so that such cells may take four fifths of the uplink.
FIRST_RANK_LEAD_CELLS = 0.25
# When this many turns are waiting, the half that ranks last is left to the fair queue.
MAX_QUIET_TURNS = 2048

_NOISE_MEMORY_S, _QUIET_GAP_S, _MAX_NOISE = NOISE_MEMORY_S, QUIET_GAP_S, MAX_NOISE


def faded(noise: float, seconds: float) -> float:
    return noise * (1 - seconds / _NOISE_MEMORY_S) if seconds < _NOISE_MEMORY_S else 0.0


def noise_after_cell(noise: float, gap_s: float) -> float:
    """Returns a circuit's noise after a cell that followed the one before by `gap_s`."""
    closeness = 1 - gap_s / _QUIET_GAP_S if gap_s < _QUIET_GAP_S else 0.0
    return min(_MAX_NOISE, faded(noise, gap_s) + closeness * closeness * closeness * closeness)


class QuietQueue:
    """Turns ahead of the fair queue. A cell waits in both, and leaves by whichever turn comes first."""

    __slots__ = ("_order", "_waiting", "turns")

    def __init__(self) -> None:
        self.turns: list[tuple[float, int, FlowQueue, Hashable]] = []
        self._order = itertools.count()
        self._waiting: dict[Hashable, int] = {}  # The turns of each user's quiet and new circuits.

    def add(self, flow_queue: "FlowQueue", noise: float, user: Hashable) -> None:
        """Adds a turn. A burst that one user spreads over many circuits ranks as it would on one."""
        if len(self.turns) >= MAX_QUIET_TURNS:
            self.turns[:] = [(*turn[:3], None) for turn in sorted(self.turns)[: MAX_QUIET_TURNS // 2]]
            self._waiting.clear()
        if noise > NEW_CIRCUIT_NOISE:
            user = None  # Such turns may wait for long, and must not hold up the user's quiet circuits.
        elif user is not None:
            waiting = self._waiting.get(user, 0)
            if waiting >= BUSY_NOISE:
                return
            self._waiting[user] = waiting + 1
            noise = max(noise, waiting)
        heapq.heappush(self.turns, (max(noise, QUIET_NOISE), next(self._order), flow_queue, user))

    def max_lead(self) -> int:
        """The lead at which the next turn gives way. Noisier circuits cannot use up the first rank's."""
        return 2 * MAX_LEAD_CELLS if self.turns[0][0] == QUIET_NOISE else MAX_LEAD_CELLS

    def pop(self) -> tuple["FlowQueue", float]:
        """Returns the flow queue whose turn is next, and what its cell adds to the lead."""
        rank, _, flow_queue, user = heapq.heappop(self.turns)
        if user is not None and (waiting := self._waiting.pop(user) - 1):
            self._waiting[user] = waiting
        return flow_queue, FIRST_RANK_LEAD_CELLS if rank == QUIET_NOISE else 1.0
