"""Decides which of a rendezvous circuit's free hops, its middle and its last, are worth drawing again.

Near capacity most relays are full, so no fixed class of load is too high. A hop is drawn again if it is more
loaded than the mean of those that the download has lately drawn for that position.
journal/free-hops.md has the measurements.
"""

from collections import deque
from collections.abc import Sequence
from statistics import fmean

MIDDLE, LAST = 1, 2
# A relay that falsely claims to have room is used at most this many times more often than it is drawn.
MAX_REDRAWS = 3
REMEMBERED_DRAWS = 9
# When the usual relay has this class, few have room, and more circuits would take from the downloads.
OVERLOADED_CLASS = 6


class FreeHopLoads:
    """The classes of load of the relays that one download has lately drawn."""

    def __init__(self) -> None:
        self._drawn = {position: deque[int](maxlen=REMEMBERED_DRAWS) for position in (MIDDLE, LAST)}

    def record(self, loads: Sequence[int], first_drawn: int) -> None:
        for position in range(first_drawn, len(loads)):
            self._drawn[position].append(loads[position])

    def first_to_redraw(self, loads: Sequence[int]) -> int | None:
        """Returns the position from which a circuit's path should be drawn again, if any.

        The last hop goes with the middle, because it could otherwise time one guard through several middles.
        """
        for position in range(MIDDLE, len(loads)):
            if round(fmean(self._drawn[position])) < min(loads[position], OVERLOADED_CLASS):
                return position
        return None


def burden(loads: Sequence[int]) -> list[int]:
    """Returns a key that orders circuits by their more loaded free hop, and then by the other."""
    return sorted(loads[MIDDLE:], reverse=True)
