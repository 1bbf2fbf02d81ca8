"""How long the loop rests between turns.

Waking up costs as much as handling several cells, so a node with steady traffic lets some gather. On a
machine that is short of processor time it lets more gather: a wait that it chooses is short and even, and
leaves time for the others, while one that the scheduler imposes is neither. journal/cell-cost.md has figures.
"""

from lanternfish.host import Host

REVIEW_INTERVAL_S = 0.25

# Each pair has the value for an idle machine, and that for a starved one.
CELLS_PER_TURN = (8, 48)
MAX_TURN_S = (0.005, 0.02)
WAKEUP_LATENESS_RANGE_S = (0.0004, 0.002)  # of the average wake-up

MIN_TURN_S = 0.002
HEAVY_LOAD_CELLS_PER_S = 15_000  # above this, saving processor time is worth two more milliseconds

MAX_LATENESS_S = 0.01  # one long pause says little about the next wake-up
LATENESS_WINDOW_WAKEUPS = 128  # wake-ups


class LoopPacer:
    """Sets the length of the loop's turns, and keeps the host's `load`, `turn` and `lag` up to date."""

    def __init__(self, host: Host, now: float) -> None:
        self.turn = 0.0  # the least time from the start of one turn to the start of the next
        self.review_at = now + REVIEW_INTERVAL_S
        self.busy = 0.0  # seconds, since the last review
        self._host = host
        self._reviewed_at = now
        self._moved = 0
        self._lateness = 0.0

    def woke(self, late: float) -> None:
        self._lateness += (min(late, MAX_LATENESS_S) - self._lateness) / LATENESS_WINDOW_WAKEUPS

    def review(self, moved: int, now: float) -> None:
        """`moved` counts all the datagrams ever sent and received."""
        elapsed = now - self._reviewed_at
        cells_per_s = (moved - self._moved) / 2 / elapsed
        shortage = min(
            max(
                (self._lateness - WAKEUP_LATENESS_RANGE_S[0])
                / (WAKEUP_LATENESS_RANGE_S[1] - WAKEUP_LATENESS_RANGE_S[0]),
                0,
            ),
            1,
        )
        self.turn = _turn_length(cells_per_s, shortage)
        self._host.turn = _turn_length(cells_per_s, 0)
        self._host.lag = self.turn - self._host.turn + shortage * self._lateness
        self._host.load += (min(1, self.busy / elapsed) - self._host.load) / 2
        self._reviewed_at, self.review_at, self._moved, self.busy = now, now + REVIEW_INTERVAL_S, moved, 0.0


def _turn_length(cells_per_s: float, shortage: float) -> float:
    cells, longest = (idle + (starved - idle) * shortage for idle, starved in (CELLS_PER_TURN, MAX_TURN_S))
    if cells_per_s * longest < 0.5:
        return 0  # waiting would gather nothing
    shortest = MIN_TURN_S * (2 if cells_per_s > HEAVY_LOAD_CELLS_PER_S else 1)
    return min(max(cells / cells_per_s, shortest), longest)
