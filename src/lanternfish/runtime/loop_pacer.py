"""Decides how long the event loop sleeps between iterations, which are called turns here.

Waking up costs as much processor time as handling several cells, so a node with steady traffic lets a few
cells accumulate. On an overloaded machine it lets more accumulate. A deliberate sleep is short and regular
and leaves time for other processes, whereas a delay imposed by the operating system's scheduler is neither.
A node that tolerates the wait, such as a slow downloader, takes longer turns on an idle machine too.
journal/cell-cost.md has the figures.
"""

from lanternfish.host import Host

LOOP_LOAD_UPDATE_INTERVAL_S = 0.25

# Each of these pairs gives the value for an idle machine, and the value for an overloaded machine.
CELLS_PER_LOOP_ITERATION_RANGE = (8, 48)
MAX_LOOP_ITERATION_RANGE_S = (0.005, 0.02)
# The average lateness of the loop's wake-ups on an idle machine and on an overloaded machine.
WAKEUP_LATENESS_RANGE_S = (0.0004, 0.002)

# A relay asks the system for slices of about one turn's work, so that other programs do not hold it up.
RELAY_SLICE_S = 0.0004

MIN_LOOP_ITERATION_S = 0.002
# Above this rate of cells, the loop sleeps two milliseconds longer to save processor time.
HEAVY_LOAD_CELLS_PER_S = 15_000

# A wake-up counts as at most this late, because one long pause says little about the machine's load.
MAX_WAKEUP_LATENESS_S = 0.01
# The lateness of the loop's wake-ups is averaged over about this many wake-ups.
LATENESS_WINDOW_WAKEUPS = 128


class LoopPacer:
    """Sets the length of each event-loop iteration, and updates the host's `load`, `turn` and `lag`."""

    def __init__(self, host: Host, now: float) -> None:
        self.turn = 0.0  # The minimum seconds from the start of one loop iteration to the start of the next.
        self.review_at = now + LOOP_LOAD_UPDATE_INTERVAL_S
        self.busy = 0.0  # The seconds that the loop has spent working since the last review.
        self.cells_per_s = 0.0  # Half of the rate of datagrams, both sent and received.
        self._host = host
        self._reviewed_at = now
        self._moved = 0
        self._lateness = 0.0

    def record_wakeup_lateness(self, late: float) -> None:
        self._lateness += (min(late, MAX_WAKEUP_LATENESS_S) - self._lateness) / LATENESS_WINDOW_WAKEUPS

    def update_load_estimate(self, moved: int, now: float) -> None:
        """Recomputes the iteration length and the load.

        `moved` is the total of datagrams sent and received.
        """
        elapsed = now - self._reviewed_at
        self.cells_per_s = cells_per_s = (moved - self._moved) / 2 / elapsed
        shortage = min(
            max(
                (self._lateness - WAKEUP_LATENESS_RANGE_S[0])
                / (WAKEUP_LATENESS_RANGE_S[1] - WAKEUP_LATENESS_RANGE_S[0]),
                0,
            ),
            1,
        )
        usual, needed = (_turn_length(cells_per_s, each) for each in (0, shortage))
        rest = _gathering_s(cells_per_s, CELLS_PER_LOOP_ITERATION_RANGE[1], self._host.tolerable_wait_s(now))
        self.turn, self._host.turn = max(needed, rest), max(usual, rest)
        self._host.lag = needed - usual + shortage * self._lateness
        self._host.load += (min(1, self.busy / elapsed) - self._host.load) / 2
        self._reviewed_at, self.review_at, self._moved, self.busy = (
            now,
            now + LOOP_LOAD_UPDATE_INTERVAL_S,
            moved,
            0.0,
        )


def _turn_length(cells_per_s: float, shortage: float) -> float:
    cells, longest = (
        idle + (starved - idle) * shortage
        for idle, starved in (CELLS_PER_LOOP_ITERATION_RANGE, MAX_LOOP_ITERATION_RANGE_S)
    )
    return _gathering_s(cells_per_s, cells, longest)


def _gathering_s(cells_per_s: float, cells: float, longest: float) -> float:
    """Returns the time in which so many cells gather, up to `longest`."""
    if cells_per_s * longest < 0.5:
        return 0  # Traffic is so light that sleeping would not batch any cells.
    shortest = MIN_LOOP_ITERATION_S * (2 if cells_per_s > HEAVY_LOAD_CELLS_PER_S else 1)
    return min(max(cells / cells_per_s, shortest), longest)
