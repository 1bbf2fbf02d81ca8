"""Deadlines for a whole node in one heap, so that thousands of circuits cost nothing while they wait."""

import heapq
import itertools
import math
from collections.abc import Callable

# Cancelled and superseded entries stay in the heap, until they outnumber the live ones by this much.
STALE_ENTRIES_ALLOWED = 1024


class Timer:
    """One deadline that can be moved. Moving it later is free, so a hot path may do so for every cell."""

    __slots__ = ("_callback", "_queued", "_timers", "due")

    def __init__(self, timers: "Timers", callback: Callable[[float], object]) -> None:
        self._timers = timers
        self._callback = callback
        self.due = math.inf
        self._queued = math.inf  # when the heap next looks at this timer; never later than `due`

    @property
    def armed(self) -> bool:
        return self.due != math.inf

    def set(self, due: float) -> None:
        self.due = due
        if due < self._queued:
            self._timers._enqueue(self)

    def set_by(self, due: float) -> None:
        """Sets the timer to `due`, unless it is already set to fire sooner."""
        if due < self.due:
            self.set(due)

    def cancel(self) -> None:
        self.due = math.inf

    def close(self) -> None:
        """Cancels for good, and lets go of the owner, which can then be freed without the collector."""
        self.due = math.inf
        self._callback = _nothing


def _nothing(now: float) -> None:
    pass


class Timers:
    def __init__(self) -> None:
        self._heap: list[tuple[float, int, Timer]] = []
        self._order = itertools.count()  # ties fire in the order they were set, so runs repeat exactly
        self._sweep_above = STALE_ENTRIES_ALLOWED

    def deadline(self) -> float:
        """When `expire` should next be called; infinity if never."""
        return self._heap[0][0] if self._heap else math.inf

    def expire(self, now: float, after_each: Callable[[object], None] | None = None) -> None:
        """Fires all that is due, including timers that the callbacks set for `now`.

        `after_each` is given each callback once it has returned, so that the driver can time it.
        """
        heap = self._heap
        while heap and heap[0][0] <= now:
            queued, _, timer = heapq.heappop(heap)
            if queued != timer._queued:
                continue
            timer._queued = math.inf
            if timer.due <= now:
                timer.due = math.inf
                callback = timer._callback
                callback(now)
                if after_each:
                    after_each(callback)
            elif timer.due != math.inf:
                self._enqueue(timer)

    def _enqueue(self, timer: Timer) -> None:
        timer._queued = timer.due
        heapq.heappush(self._heap, (timer.due, next(self._order), timer))
        if len(self._heap) > self._sweep_above:
            self._sweep()

    def _sweep(self) -> None:
        # A dead entry keeps its owner alive, which a flood of short-lived circuits could exploit.
        for _, _, timer in self._heap:
            if not timer.armed:
                timer._queued = math.inf
        self._heap[:] = [entry for entry in self._heap if entry[0] == entry[2]._queued]
        heapq.heapify(self._heap)
        self._sweep_above = 2 * len(self._heap) + STALE_ENTRIES_ALLOWED
